# One launcher, and plain jars

> Decision, [testing](areas/testing.md). How does one command build and run everything? A launcher that installs what is missing, and plain jars.

**Problem.** A newcomer has a JDK and a package manager, and should need one command. The default `java` is often not 25.
Nodes run for hours from a checkout that is being rebuilt.

| Option | Verdict |
|---|---|
| One shaded jar | Not built. It repacks RocksDB, Ratis and Netty after every edit, and overwrites the file that running nodes load classes from |
| Run from `target/classes` | Not built. A rebuild changes classes under a running node |
| **Copy the jars to a folder named for the state of the sources** | Chosen. A folder is removed only when no process uses it. With nothing to build, a command starts in 0.35 s |

The name comes from the sources' sizes and times, not from Git, so an unpacked archive builds too.

System packages are a table, `scripts/packages.txt`, with a probe and a purpose for each. A command installs only what its
purpose needs, so `node` never installs a compiler. Without the rights, the launcher prints the one line to run.

Error Prone and NullAway are a Maven profile that `test` and `check` switch on, so that a user's first build does not pay
for them.

**Wrong guesses.** `check` ran Maven quietly, which hid the very warnings that failed the build. The formatter cannot
parse a bare `_` inside a record pattern, so the code says `var _`.
