# The server of the operator API

## Problem

A manager restarts while cycles run, possibly on the same two cores. CPU that it spends on starting is taken from workers.
The API has about 20 routes and a few requests a second.

## Options

Process CPU time from JVM start to the first plain HTTP response, in three alternating runs on the 2-core VM with JDK 25:

| server | CPU time, ms |
| --- | --- |
| Javalin 6.7.0 | 1,800; 1,470; 1,590 |
| Netty 4.2 HTTP codec | 1,150; 1,160; 1,120 |
| JDK `HttpServer` | 530; 540; 410 |

The Netty figure overstates its cost here, because a manager has already loaded Netty's core for the transport. But long polls
and slow plans would need asynchronous handlers. The JDK server runs blocking handlers on virtual threads, adds no dependency
and starts fastest, so it was chosen. The price is a small router of our own.

## The client

A paused or partitioned leader returns no error. The client therefore long-polls for only 500 ms, and gives each attempt 1 s
more, plus 1 ms per kB of body. The timeout grows only for the manager that the others name as leader, so that a slow leader
still gets to answer. The timeout covers the response body too, since a manager can pause in the middle of one.

A browser sends its user's client certificate on a form post from any site. So a `POST` needs the JSON content type, which a
form cannot set.
