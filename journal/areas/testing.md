# Testing and measuring

Outputs are checked against [the same C, built natively](../13-the-native-build-is-yardstick-and-oracle.md), which is also the yardstick for speed. Campaigns record what clients saw, [check it without a search](../20-versions-replace-the-search.md), and [really cut the power](../21-power-loss-on-one-host.md).
[What they found](../33-what-the-campaigns-found.md) is most of this journal. [Breaking the nodes on purpose](../24-breaking-it-on-purpose.md) showed that the checker missed four of them at first, and a thousand short faults [hid that one rack could stop the rest](../82-checking-what-a-fault-should-not-touch.md).
[The simulator runs the real commit](../1590-the-simulator-runs-the-real-commit.md), and [upgrades are tested against the real old release](../1540-upgrades-are-tested-against-the-real-old-release.md).

Measuring went wrong often enough to need [a benchmark that can be trusted](../1780-a-benchmark-that-can-be-trusted.md). [The baseline](../30-the-baseline.md) and [the peer](../49-the-peer.md) are the two comparisons. [Separate machines](../1826-the-real-shape.md) showed what one host could not,
and [where the time goes on 24](../3800-where-the-time-goes.md) and [on 240](../3801-where-the-time-goes-on-240-machines.md) says what to do next.

## Decisions

- [01](../01-one-launcher-and-plain-jars.md) One launcher, and plain jars. How does one command build and run everything? A launcher that installs what is missing, and plain jars.
- [02](../02-every-lab-address-is-loopback.md) Every node of the lab has loopback addresses of its own. How do many test clusters share a host? Each node has loopback addresses of its own.
- [13](../13-the-native-build-is-yardstick-and-oracle.md) The native build is both the yardstick and the oracle. How is every output checked, and speed judged? Against the same C, built natively.
- [20](../20-versions-replace-the-search.md) Versions replace the search for a linearization. How is a long history checked for linearizability? By sorting on versions, with no search.
- [21](../21-power-loss-on-one-host.md) Power loss on one host. How is power cut on one host? Each node's file system is shut down unflushed.
- [24](../24-breaking-it-on-purpose.md) The system is broken on purpose by an agent, not by switches. Can the checker fail? It catches six deliberate breakages, and missed four at first.
- [30](../30-the-baseline.md) The baseline. How fast was the first version that worked? The tag `baseline`, and what has been gained since.
- [33](../33-what-the-campaigns-found.md) What the campaigns found. What did the fault campaigns find? Every bug, and every campaign that was run.
- [38](../38-one-queue-for-all-tests.md) The tests of all modules share one queue. How does the suite stay under 15 minutes? All modules' tests share one queue. Superseded by [1501](../1501-a-quick-suite-and-a-shorter-whole-one.md).
- [49](../49-the-peer.md) The peer gets every doubt. How does Driftwood compare with sharp and nginx? Ahead on thin links. On fast ones only by its decoder.
- [63](../63-the-compiler-removed-a-lock.md) The compiler removed a lock. How could a lock fail to exclude? The JDK's compiler had removed it. Two options prevent that.
- [65](../65-one-format-version.md) 65. One format version, and a fingerprint that guards it. How can a format not change unnoticed? One number for all of them, and a fingerprint of the compiled classes. Superseded by [1825](../1825-a-format-rises-in-three-steps.md).
- [75](../75-an-hour-of-deploying-and-calling.md) An hour of deploying and calling. Does a node level off under an hour of deployments and calls? Within 6%. Memory was still rising slowly.
- [77](../77-the-simulator-runs-the-witnesses.md) The simulator runs the witnesses. Can the simulator find what witnesses do to availability? Yes, now that it runs them. It found five defects, and corrected several of our claims. A million schedules then passed.
- [82](../82-checking-what-a-fault-should-not-touch.md) Checking what a fault should not touch. Why did a thousand faults not show that one rack stops the rest? They were short, and nothing judged the bystanders. Both have changed.
- [83](../83-the-round-of-long-faults.md) The round of long faults. What did long faults find once the fixes were in? No wrong answer, and isolation holds for a rack or a shard. Cuts into halves and the end of a long outage are still misses.
- [128](../128-an-independent-check-of-the-new-work.md) An independent check of the new work. Do the promises hold with the new witnesses, admission, triggers and scripts, and are the changed tests as strict? No write was lost or repeated. Slow disks can still make other calls late. One lost test is back, and two allowances are narrower.
- [129](../129-a-hostile-review.md) A hostile review of the compiler passes, sharing and signed requests. Do the compiler passes, sharing and signed requests withstand an attacker? Two decoders disagreed, and silent strangers could shut a node. Both are mended.
- [1500](../1500-names-and-modules.md) Names and modules
- [1501](../1501-a-quick-suite-and-a-shorter-whole-one.md) A quick suite, and a shorter whole one
- [1540](../1540-upgrades-are-tested-against-the-real-old-release.md) Upgrades are tested against the real old release
- [1590](../1590-the-simulator-runs-the-real-commit.md) The simulator runs the real commit
- [1591](../1591-campaigns-check-one-moment.md) Campaigns check that writes commit together
- [1600](../1600-one-load-generator.md) One load generator
- [1601](../1601-scenarios-that-have-answered.md) Scenarios that have answered their question
- [1605](../1605-the-commit-checked-from-outside.md) The all-or-nothing commit, checked from outside
- [1615](../1615-a-second-look-at-the-fixes.md) A second look at the fixes
- [1780](../1780-a-benchmark-that-can-be-trusted.md) A benchmark that can be trusted
- [1785](../1785-why-phones-cost-the-platform-more.md) Why the mix of phones costs the platform more
- [1800](../1800-an-outside-check-of-vectors-transfers-and-witnesses.md) An outside check of vectors, state transfer and witnesses
- [1821](../1821-goodput-after-the-codecs.md) Goodput once the codecs had vectors
- [1826](../1826-the-real-shape.md) The customer's real shape, on separate machines
- [1827](../1827-the-new-commit-on-600-nodes.md) The new commit on 600 nodes
- [1828](../1828-the-earlier-runs-on-separate-machines.md) The earlier runs on separate machines
- [1829](../1829-the-figures-of-0-2-0.md) The figures that the README gave for 0.2.0
- [1860](../1860-where-a-calls-time-is-left.md) Where the platform's time is left, and what does not help
- [2000](../2000-an-outside-check-of-versions-backups-and-indexes.md) An outside check of versions, backups and indexes
- [2012](../2012-separate-machines-again.md) Separate machines again
- [2100](../2100-an-outside-check-of-jobs-streams-and-opened-renditions.md) An outside check of jobs, streams and opened renditions
- [2120](../2120-the-old-bugs-and-the-old-guides-again.md) The old bugs and the old guides, again
- [2121](../2121-breakages-that-a-test-must-catch.md) Breakages that a test must catch
- [2140](../2140-a-short-manual.md) 2140. A short manual. A short manual.
- [2141](../2141-the-checkers-rules-in-full.md) 2141. The checker's rules in full. The checker's rules in full.
- [2142](../2142-thresholds-of-commits-admission-and-placement.md) 2142. The thresholds of commits, admission and placement. The thresholds of commits, admission and placement.
- [2143](../2143-an-inventory-of-bounds.md) 2143. An inventory of bounds. An inventory of bounds.
- [2144](../2144-special-cases-of-replication-and-storage.md) 2144. Special cases of replication and storage. Special cases of replication and storage.
- [2145](../2145-edge-cases-of-media-wasi-and-s3.md) 2145. Edge cases of media, WASI and S3. Edge cases of media, WASI and S3.
- [2150](../2150-overload-on-a-quiet-machine.md) Overload, viral objects and parked calls on a quiet machine
- [2151](../2151-peers-and-codecs-on-a-quiet-machine.md) Peers, codecs and decoding once on a quiet machine
- [2152](../2152-goodput-against-the-release.md) Goodput against the release
- [2153](../2153-the-runs-that-the-manual-gave.md) The runs that the manual gave
- [2170](../2170-a-newcomer-guesses-thirty-names-and-follows-a-thumbnail.md) A newcomer guesses thirty names, and follows a thumbnail
- [2960](../2960-what-the-fixes-cost-the-main-job.md) What the fixes cost the main job
- [3340](../3340-upgrading-from-v47.md) Upgrading from V47
- [3800](../3800-where-the-time-goes.md) Where the time goes on separate machines
- [3801](../3801-where-the-time-goes-on-240-machines.md) Where the time goes on 240 machines
- [3821](../3821-an-outside-test-of-the-redesign.md) An outside test of the changes since 30149166
- [4130](../4130-the-changelog-before-it-was-shortened.md) The changelog of 0.3.0, before it was shortened
- [4131](../4131-the-design-pages-before-they-were-shortened.md) The design pages, before they were shortened
- [4140](../4140-an-outside-test-of-fetches-workflows-and-origins.md) An outside test of fetches, workflows and origins
- [4290](../4290-the-release-checked-from-outside.md) The release, checked from outside
- [4350](../4350-why-the-server-did-not-shrink.md) Why the server did not shrink. What of 136,171 lines can go without losing a feature or a promise? 191 could, and renames and packages put 80 back.
- [4410](../4410-the-release-against-its-rivals.md) The release against the previous build, the first version and sharp
- [4440](../4440-what-left-the-manual.md) What left the manual, and where it went
- [4441](../4441-what-the-release-misses.md) What the release misses
- [4450](../4450-trying-to-break-erasure-witnesses-and-forwarding.md) Trying to break erasure, resting witnesses and forwarding. Do three late changes keep their promises? No wrong result, loss or leak was found, so the code stays as it is.
- [5000](../5000-the-refused-work-and-erase.md) The refused work stays, without `erase`. CI refused a day's work for one test. Its fixes and its manual are kept, and its one new feature is not.
- [5002](../5002-tests-get-cores-of-their-own.md) Tests that depend on real time get cores of their own. Why do tests fail now and then in CI? About 18 JVMs, their nodes, the lint and a release's build all competed for the same cores.

## Bugs

- [490](../490-the-checker-took-a-nodes-word.md) The checker took a node's word for when it owed an answer
- [491](../491-campaigns-lacked-the-faults-behind-the-bugs.md) Campaigns lacked the faults and requests behind the bugs
- [541](../541-a-labs-log-hid-running-out-of-memory.md) A lab's log hid that its node had run out of memory
- [610](../610-a-test-never-heard-that-a-move-was-called-off.md) A test's map never heard that a move was called off
- [612](../612-what-the-fixes-cost-invocations.md) What the fixes cost invocations
- [823](../823-a-mended-log-was-logged-as-an-error.md) A damaged log that was mended was logged as an error
- [824](../824-campaigns-on-eight-shared-cores.md) Campaigns still break promises of time on eight shared cores (open)
- [996](../996-a-sabotage-was-left-to-chance.md) A sabotage was left to chance
- [997](../997-two-more-ways-for-file-names-to-become-one-key.md) Two more ways for file names in forms to become one key
- [2427](../2427-the-suite-needed-vips.md) The suite needed a program that it did not install
- [2428](../2428-a-test-stopped-a-node-before-its-first-entry.md) A test of revivals stopped a node before its first entry
- [2490](../2490-eased-tests-read-again.md) Eased tests, read again
- [2556](../2556-a-campaign-of-revivals.md) A campaign of revivals, and banned nodes that stayed voters
- [2650](../2650-the-simulator-could-not-see-slow-commits.md) The simulator could not see slow commits
- [2655](../2655-what-the-campaigns-still-fail.md) What the campaigns still fail (open)
- [2836](../2836-campaigns-on-eight-cores-again.md) Campaigns on eight cores still fail (open)
- [2970](../2970-a-test-removed-the-wrong-table.md) A test removed the wrong table
- [3002](../3002-a-file-that-was-not-missed.md) A test's missed file was not always missed
- [3003](../3003-a-busy-holder-ships-too.md) A test took it that a holder never ships
- [3004](../3004-a-write-while-the-majority-was-away.md) A test wrote once while its majority was away
- [3124](../3124-two-checks-of-the-simulator-were-weak.md) Two checks of the simulator were weaker than they looked
- [3151](../3151-a-test-measured-other-tests-memory.md) A test measured other tests' memory
- [3170](../3170-a-tests-addresses-could-be-a-labs.md) A test's addresses could be a lab's
- [3341](../3341-quick-tests-needed-codecs.md) The quick tests needed codecs
- [3963](../3963-simulated-cores-served-in-the-wrong-order.md) The simulator's cores served calls in the wrong order
- [4133](../4133-a-test-of-routing-drew-cheap-plain-ids.md) A test of routing drew plain ids that were as cheap as routed ones
- [5001](../5001-a-test-assumed-an-order-of-two-threads.md) A test assumed an order of two threads
- [5003](../5003-tests-that-had-been-eased.md) Tests that had been eased
