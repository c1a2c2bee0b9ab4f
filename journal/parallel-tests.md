# Parallel tests

`scripts/test` took 34 minutes, with one Maven thread and one test JVM. The 286 test classes take 32 minutes in sum on a busy machine, and 14 of them half of that.

| option | result |
| --- | --- |
| Modules in parallel, and several JVMs per module | 6 minutes on 22 shared cores, without the linter. No test needed a change: clusters already take a random loopback range. Chosen |
| One pool of JVMs for all modules, after one build | Not built. The bound would be the longest class, 137 s, instead of the sum along Maven's module order. It needs a test runner of our own |
| JUnit's concurrent mode | Not tried. Some tests set system properties or measure the heap |

A module's tests delay the compilation of the modules that depend on it, so the longest classes of `gateway`, `node` and `cli` add up. Split those first if the run grows.
The Spin models run beside Maven. `--quick` omits the linter, the models and the classes tagged `slow`.
