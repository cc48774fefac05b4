# A deployment waits for native code

> Decision, [continuations](areas/continuations.md). What serves a function until it has been compiled? Its older version. On the JVM engine, programs ran out of CPU time.

## The problem

[Journal 41](41-first-calls-and-many-functions.md) judged that a slow first minute was better than a slow deployment. That was
wrong, because the CPU limit makes slowness an answer. Straight after a deployment, a Rust program that needs 0.5 s and SQLite that
needs 0.08 s both ended in a final `cpu_limit` on the JVM engine, and on busy cores that lasted 12 minutes. We had measured only
our own codecs, which had been tuned for that engine.

## The options

| Option | Verdict |
|---|---|
| Raise the limit on the JVM engine | Not built. The factor is unbounded, and a replay must still fit in the 30 s |
| Hold invocations until the code is there | Not built. They would wait for minutes, while the older version could have served them |
| **The older version serves until the new one is compiled** | Kept |

The node that takes the request may have no compiler, so it asks 16 nodes, in an order that depends only on the module, and watches
the one with the shortest queue. That replaced the claims in the store, which ran on wall clocks, and the object that listed recent builds.
It also removed the wrapper that swapped engines under a running function.

## What a long deployment brings

- **Clients leave.** The deployment goes on, and a resend joins its compilation. At first a resend prepared the module again, which
  takes 70 s for a codec, so a client with a one-minute time-out could never have seen success. The catalog now records what each module was
  prepared from.
- **An abandoned deployment could undo a later one,** or bring a deleted function back. So versions are numbered when a request begins,
  and a lower number never replaces a higher. A deletion leaves its number behind for two hours, and a deployment gives up after one.
- **Proxies close silent connections.** A client may ask for a line of progress each second. Interim 1xx replies were not built,
  since some HTTP clients take any of them but 100 for the final reply. Preparing still comes before the first line.

## The siblings

| Case | What happens |
|---|---|
| A node restarts or joins | It waits for the native code. Before, it gave up after 2 s and used the JVM engine |
| The compiling node dies, or its machine is at fault | Up to two others try. Then the deployment gets 503, and the older version stays |
| The compiler rejects the module, or no node has the tools | The function is deployed on the JVM engine, and the reply says so |
| A node has a processor or a release that the module was not compiled for | It asks for a build, and uses the JVM engine until then |

In the last two, a run that reaches its CPU limit fails as `slow_engine`, with status 500. A function that really never ends is
then not blamed either, since nobody can tell.

## What it costs

A new 4.5 MB `thumbnail` took about 190 s to deploy on a busy host, in one run: 70 s to prepare and the rest to compile. Its client was
stopped after 100 s and started again. The first call through each of four nodes then succeeded in about 0.5 s, under a CPU limit of 250 ms.

Labs still compile the shipped functions once for the checkout. They used to compile all of them before any cluster started, and once the codecs
had grown, a test that needed only `append` waited four minutes for that. Now each module has its own lock, and is compiled when it is deployed.
