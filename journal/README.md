# The journal

One file for each key decision, with its options, numbers, failures and wrong guesses.

- [01. One launcher, and plain jars](01-one-launcher-and-plain-jars.md)
- [02. Every node of the lab has loopback addresses of its own](02-every-lab-address-is-loopback.md)
- [03. A planner places replicas, and the map lists them](03-a-planner-places-replicas.md)
- [04. Founding takes every seed](04-founding-takes-every-seed.md)
- [05. One history at home, and no clock in it](05-one-history-at-home.md)
- [06. Uploads wait on disk, and the log retires them by its own clock](06-uploads-spool-and-tickets.md)
- [07. Every read is checked, by copying and not by mapping](07-check-every-read.md)
- [08. A paused function is a host call that can be repeated](08-a-continuation-is-a-repeatable-call.md)
- [09. What does not travel](09-what-does-not-travel.md)
- [10. Tightening Endive's bytecode, and staying with C2](10-tightening-endives-bytecode.md)
- [11. Codecs are compiled for the JIT's warm-up, not its peak](11-codecs-are-compiled-for-the-jit.md)
- [12. A large progressive JPEG keeps only its averages](12-a-progressive-jpeg-keeps-only-its-averages.md)
- [13. The native build is both the yardstick and the oracle](13-the-native-build-is-yardstick-and-oracle.md)
- [14. A large read was checked and then sent by the kernel, and is now copied](14-large-reads-are-checked-and-then-sent-by-the-kernel.md)
- [15. What an idle node spends its time on](15-what-an-idle-node-does.md)
- [16. A multipart upload is made of ordinary objects](16-multipart-uploads-are-ordinary-objects.md)
- [17. Keys have no stored secrets, and revoking one waits](17-keys-without-stored-secrets.md)
- [18. A cached copy fills as it is read](18-copies-fill-as-they-are-read.md)
- [19. Suspicion rides on calls, and loss comes from a roll call](19-suspicion-is-free-and-loss-is-a-roll-call.md)
- [20. Versions replace the search for a linearization](20-versions-replace-the-search.md)
- [21. Power loss on one host](21-power-loss-on-one-host.md)
- [22. Ratis runs over our own transport, behind a gate](22-ratis-behind-our-own-gate.md)
- [23. Witnesses, and how many must answer](23-witnesses-and-vigils.md)
- [24. The system is broken on purpose by an agent, not by switches](24-breaking-it-on-purpose.md)
- [25. TLS comes from the JDK, and peers are known by name](25-tls-from-the-jdk.md)
- [26. Lanes reach the switch](26-lanes-reach-the-switch.md)
- [27. Shed by the queue that work meets, and spill before dropping](27-shed-by-the-queue-that-work-meets.md)
- [28. The native engine is the default](28-the-native-engine-is-the-default.md)
- [29. A cold node on too little CPU](29-a-cold-node-on-too-little-cpu.md)
- [30. The baseline](30-the-baseline.md)
- [31. Every carrier can be held at once](31-carriers-can-all-be-held.md)
- [32. Placement: a cost model against a feedback rule](32-a-cost-model-against-a-feedback-rule.md)
- [33. What the campaigns found](33-what-the-campaigns-found.md)
- [35. Acceptance rides with the first step](35-acceptance-rides-with-the-first-step.md)
- [36. A second attempt before home asks for one](36-a-second-attempt-before-home-asks.md)
- [37. Who gets the optimising compiler](37-who-gets-the-optimising-compiler.md)
- [38. The tests of all modules share one queue](38-one-queue-for-all-tests.md)
- [39. A thumbnail skips what it does not need](39-a-thumbnail-skips-what-it-does-not-need.md)
- [40. A window beats a mapping](40-a-window-beats-a-mapping.md)
- [41. First calls, and many functions](41-first-calls-and-many-functions.md)
- [42. Six hundred nodes](42-six-hundred-nodes.md)
- [43. What a commit costs, and how many commands share one](43-what-a-commit-costs.md)
- [44. Quiet groups sleep](44-quiet-groups-sleep.md)
- [45. Which waits can be removed, and two races that were real](45-which-waits-can-be-removed.md)
- [46. A full link is not a slow holder](46-a-full-link-is-not-a-slow-holder.md)
- [47. A shard freezes to split](47-a-shard-freezes-to-split.md)
- [48. The oldest function goes first, and keeps its core](48-a-turn-keeps-its-core.md)
- [49. The peer gets every doubt](49-the-peer.md)
- [50. A viral object at full size](50-a-viral-object-at-full-size.md)
- [51. What a small invocation costs](51-what-a-small-invocation-costs.md)
- [52. Pace by the wait for a thread](52-pace-by-the-wait-for-a-thread.md)
- [53. One node's true share](53-one-nodes-true-share.md)
- [54. A few full nodes among many](54-a-few-full-nodes-among-many.md)
