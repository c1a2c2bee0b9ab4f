# Restarting a manager whose disk may be empty or old

## Problem

Raft assumes that a voter remembers its term, vote and log. Ratis formats an empty directory and votes at once, and no program
can detect an old disk locally. With three managers, one that has lost an entry and one that never had it can elect a leader
without that committed entry.

## Options

| option | verdict |
| --- | --- |
| Remove the member and add it again | Needs a leader, so a total outage would not end unattended. Not built |
| Adopt only the term, and let the leader send the log | The node could vote before it has the log. Also, a Ratis leader never lowers a follower's match index. Not built |
| Adopt the highest term and the most recent log before Ratis starts | Chosen |

A starting manager asks its peers for their positions: both of two, or three of four. If a peer's log is more recent, it copies
that peer's snapshot and entries, and writes them as Ratis files. It records a vote for itself in the highest term, so that it
grants no second vote in it. A peer that is recovering too answers from its disk.

A running peer answers from Ratis's memory, because a leader sends entries before they reach its own file.

A corrupt log is cut at the first bad entry, and then treated as an old disk. A manager without peers stops instead.

## A silent peer, with five or more managers

Ratis messages carry no incarnation, so peers cannot discard what the previous process sent. With three managers that is
harmless: whoever could count such an acknowledgement or vote is one of the two peers that answer, so its log and term are adopted. With five,
one peer X need not answer. The first version waited for X only if an answer named it as the leader. That left two unsafe cases:

- X is a paused candidate of a term that no answering peer knows, and holds the previous process's vote. The new process votes again
  in that term, which then has two leaders.
- X is a paused leader and holds the previous process's acknowledgement. Ratis forgets the leader when it starts a pre-vote, so no
  answer names X. X resumes and commits with one more acknowledgement, and only two disks have the entry.

| option | verdict |
| --- | --- |
| Wait for all peers | Safe, but one dead manager would block every restart. Not built |
| Wait for an election timeout | Does not help: Ratis counts the collected votes after a pause of any length. Not built |
| Incarnation numbers in every Ratis message | Needs durable state on the path of each append. Not built |
| Bound the term of X, and fence it | Chosen |

Ratis grants a pre-vote whatever the terms are, so a candidate can be any number of terms ahead. `PreVoteInterceptor` withholds
the pre-vote of a voter in an earlier term than the candidate. Term T then starts only after a majority has stored T - 1, so X is at most
one term ahead of the answers. If a peer stays silent for 2 s, the recovering manager moves three peers to that next term, reads their
logs after that, and abstains in it. It cannot vote twice, and every quorum of an earlier term is in the logs that it read.

The cost is one election per restart, and only while a peer is silent. The argument is checked by `VoterRecoveryTest`,
`PreVoteInterceptorTest` and `RatisLogTest`, not by a model.

## A wrong guess

The separate heartbeat channel was turned off to save a TLS connection per peer, with an election timeout from 750 ms. In the
test with a 16 MiB entry, a follower started an election while the entry was in transit, and the proposal was lost. The channel is
on again, and the timeout is 1 to 2 s. The test then passed, but its three servers in one JVM still had one extra election while
they replayed that entry. The log's contract allows an uncommitted proposal to be lost, so the test now proposes again after a
change of leader, at most twice. It never proposes a committed entry again.

## Vouching for a disk

With one of three managers lost for good, a restart of another left no leader, and no protocol can tell an intact disk from an old one. `node trust-disk` lets an operator say so, and the manager then starts
as in plain Raft. A timeout that did the same was rejected, because a timeout may never change what is trusted. The request goes to that manager alone, since no leader exists to log it.
