# Placement, overload and churn

For where a function resumes, [a cost model beat a feedback rule](../32-a-cost-model-against-a-feedback-rule.md). Overload took many more tries. We refused work by [the queue that it last met](../27-shed-by-the-queue-that-work-meets.md), then by [a token bucket for each flow](../119-one-limiter-for-each-flow.md), and added [a bound on the backlog](../130-a-bound-on-the-backlog.md)
and [a limit for restarted nodes](../101-a-node-starts-slowly.md). Each incident brought a limiter, and the cluster still collapsed just above its capacity.

[One bound on unfinished work](../3420-one-bound-on-unfinished-work.md) replaced most of them. It had faults of its own: [calls that only waited filled it](../3620-calls-that-only-wait-filled-the-bound.md), and [gateways shared a full cluster unevenly](../3623-gateways-shared-a-full-cluster-unevenly.md). [Refusals moved to the event loop](../3621-a-refusal-on-the-event-loop.md).
Our first [measurement on 23 nodes](../3860-the-flood-on-23-nodes.md) measured a disk's interrupts, and the second the sender.

Viral objects [broke at one key's leader](../50-a-viral-object-at-full-size.md), and are now [noticed by their holders](../58-the-holders-say-what-is-hot.md). The failure detectors became [one table of peers](../3480-one-table-of-peers.md). A node that returns [only follows](../3710-a-node-that-returns-only-follows.md) at first, but [a restart is still dear](../3713-what-a-restart-costs.md).

## Decisions

- [27](../27-shed-by-the-queue-that-work-meets.md) Shed by the queue that work meets, and spill before dropping. What should a gateway refuse work by? The queue that such work last met, wherever that was.
- [32](../32-a-cost-model-against-a-feedback-rule.md) Placement: a cost model against a feedback rule. When should a function move, and where? A cost model beat a feedback rule.
- [36](../36-a-second-attempt-before-home-asks.md) A second attempt before home asks for one. Does starting a second attempt sooner help? Hardly.
- [48](../48-a-turn-keeps-its-core.md) The oldest function goes first, and keeps its core. In what order do functions get a core? Oldest first, and each keeps it for a while.
- [50](../50-a-viral-object-at-full-size.md) A viral object at full size. What breaks at 6,000 calls a second for one object? One key's leader, followers that give up together, and copies that never finish.
- [52](../52-pace-by-the-wait-for-a-thread.md) Pace by the wait for a thread. Why did an overloaded cluster answer late? The JDK's scheduler starved timeouts, and much work was never shed.
- [54](../54-a-few-full-nodes-among-many.md) A few full nodes among many. What if only a few nodes among hundreds are full? They hid in an average, which broke the first promise. Now they say so, and others take their work.
- [57](../57-budgets-that-fit-the-heap.md) Budgets that fit the heap. How did a node run out of heap with every budget kept? The budgets added up to more than the heap. Now they are sized from it.
- [58](../58-the-holders-say-what-is-hot.md) The holders say what is hot. How do hundreds of gateways learn that an object is hot? Its holders count look-ups, and say so in each reply.
- [59](../59-the-first-seconds-of-a-surge.md) The first seconds of a surge. Why were its first seconds still late? Every gateway computed the same thing again, and a bad forecast kept them refusing.
- [78](../78-a-starved-node-does-only-consensus.md) A starved node does only consensus. What should a node do with a tenth of a core? Consensus, and nothing else. Below 0.08 of a core, outcomes are still late.
- [98](../98-five-suspicions-and-two-ablations.md) Five suspicions, and two mechanisms run without. Were the faults that reviews suspected real? Three of five were, and are mended. The heap levels off.
- [100](../100-a-hedge-is-background-work.md) A hedge is background work. Should a slow attempt get a rival? Only when the cluster is not busy. It saves few calls.
- [101](../101-a-node-starts-slowly.md) A node starts slowly. What keeps a restarted node from answering late? A limit on open calls that keeps doubling, far more than a warm-up.
- [103](../103-calls-share-until-they-look.md) Calls share their computing until they look at something that differs. Can calls with different outputs share their computing? Yes, until the function looks at an argument that differs.
- [104](../104-one-measure-of-heat.md) One measure of heat, and one way to coalesce requests. How many counters of heat, and ways to coalesce requests, are needed? One of each.
- [105](../105-viral-rows-before-and-after.md) The viral rows, before and after. What became of viral calls, and of the calls beside them? Surges are served. Their bystanders gained much, and still miss 99%.
- [119](../119-one-limiter-for-each-flow.md) One limiter for each flow. Can one rule replace the turnstile, the shedding rules and the retry budget? Yes: each flow has a token bucket whose rate follows the delay that the flow meets.
- [130](../130-a-bound-on-the-backlog.md) A bound on the backlog. What keeps a cluster that restarts into load from accepting too much? A bound on unfinished invocations, by what has lately ended.
- [1523](../1523-admission-cannot-see-a-keys-queue.md) Admission cannot see a key's queue. Superseded by [1841](../1841-a-call-that-queues-for-a-key-is-not-accepted.md).
- [1762](../1762-a-surge-on-four-cores.md) A surge on four cores. Superseded by [1840](../1840-a-surge-waits-behind-everybody-else.md).
- [1840](../1840-a-surge-waits-behind-everybody-else.md) A surge waits behind everybody else
- [1842](../1842-no-walk-over-the-cluster.md) The breaker and placement no longer walk over the cluster
- [1844](../1844-what-viral-calls-can-share.md) What viral calls can share
- [1941](../1941-a-job-beside-callers.md) A job beside callers
- [2061](../2061-least-slack-first.md) The cores go to the call with the least slack
- [3420](../3420-one-bound-on-unfinished-work.md) One bound on unfinished work
- [3480](../3480-one-table-of-peers.md) One table of peers
- [3620](../3620-calls-that-only-wait-filled-the-bound.md) Calls that only waited filled the bound
- [3621](../3621-a-refusal-on-the-event-loop.md) A refusal on the event loop
- [3622](../3622-background-work-and-parked-calls.md) Background work, and parked calls
- [3623](../3623-gateways-shared-a-full-cluster-unevenly.md) Gateways shared a full cluster unevenly
- [3624](../3624-parked-calls-with-no-known-ending.md) Parked calls with no known ending
- [3710](../3710-a-node-that-returns-only-follows.md) A node that returns only follows
- [3713](../3713-what-a-restart-costs.md) What a restart costs, and why it still does
- [3860](../3860-the-flood-on-23-nodes.md) The flood on 23 nodes, where the sender is the limit
- [3901](../3901-a-stall-passed-for-a-flood.md) The refusals after a stall passed for a flood
- [3903](../3903-where-the-flood-stands.md) Where the flood stands
- [3930](../3930-a-slow-machine-gives-up-its-leads.md) A slow machine gives up its leads
- [3933](../3933-churn-and-restarts-as-measured.md) Churn and restarts, as measured
- [4020](../4020-twenty-four-machines-beside-the-last-release.md) 24 machines, beside the last release
- [4022](../4022-a-node-that-starts-among-thousands.md) A node that starts among thousands drowned in its handshakes
- [4023](../4023-where-scale-stands.md) Where scale stands: 8.1 to 8.6 a core, and a bad day that is missed
- [4200](../4200-a-floods-onset.md) A flood's onset filled the bound more than twice
- [4201](../4201-bystanders-and-cheaper-refusals.md) Bystanders keep a burst's horizon, and a refusal reuses its head
- [4202](../4202-where-the-flood-stands-now.md) Where the flood stands, with its onset mended
- [4230](../4230-a-gateway-passes-calls-to-peers-with-room.md) A gateway passes calls to peers with room
- [4231](../4231-what-a-cold-node-spends.md) What a cold node spends
- [4232](../4232-where-churn-stands.md) Where churn stands
- [4260](../4260-a-slow-disk-was-taken-for-well-and-given-needless-syncs.md) A slow disk was taken for well, and given syncs that nobody needed
- [4380](../4380-six-hundred-nodes-under-churn.md) 600 nodes under churn, and after a restart of all
- [4381](../4381-a-mesh-that-stays.md) A mesh that stays, and heartbeats that take turns
- [4382](../4382-the-reckonings-behind-the-page-on-capacity.md) The reckonings behind the page on capacity
- [4411](../4411-flood-churn-and-restart-on-32-cores.md) Flood, churn and restart on 32 cores
- [5306](../5306-what-parked-calls-and-a-return-take.md) What parked calls and a returning node take
- [5403](../5403-only-a-queue-is-overload.md) Only a queue is overload
- [6000](../6000-the-main-job-at-full-size-before.md) The main job at full size, before the work on speed
- [6001](../6001-twenty-four-machines-after-the-work-on-speed.md) 24 machines, after the work on speed
- [6002](../6002-the-main-job-at-full-size-after.md) The main job at full size, after the work on speed
- [6003](../6003-one-machine-beside-the-last-release.md) One machine, beside 0.3.0
- [6100](../6100-a-nodes-threads-go-before-its-guests.md) A node's threads go before its guests
- [6200](../6200-nothing-waits-for-a-slow-machine.md) Nothing waits for a slow machine where a quick one would do
- [6301](../6301-real-speed-sets-what-a-node-admits.md) A node's real speed sets what it admits
- [6303](../6303-a-slow-gateway-asks-its-peers-first.md) A slow gateway asks its peers first
- [6304](../6304-a-flood-of-all-functions-shut-out-the-commonest.md) A flood of all functions shut out the commonest
- [6305](../6305-refusals-on-real-nodes.md) Refusals on real nodes
- [6400](../6400-placement-asks-beside-the-look-up.md) Placement asks beside the look-up, and knows slow nodes
- [6401](../6401-a-hedge-asks-how-far-the-call-is.md) A hedge asks how far the call is

## Bugs

- [445](../445-slow-loads-held-up-all-code.md) Eight slow loads held up all other loads of code
- [446](../446-replies-to-resends-were-in-no-budget.md) Replies to resends and look-ups were in no budget
- [447](../447-results-of-tasks-were-in-no-budget.md) The results of a fork's tasks waited in no budget
- [448](../448-one-key-filled-the-disks-with-records.md) A key that may only invoke could fill the disks
- [450](../450-each-election-left-a-configuration-in-memory.md) Each election left a configuration in memory
- [451](../451-what-grew-in-the-soak.md) A node's memory had never been seen to level off
- [505](../505-a-leader-with-a-slow-disk-held-up-its-shards.md) A leader with a slow disk held up shards that had a quick majority
- [506](../506-a-slow-commit-was-never-confirmed.md) A commit that took over 2.5 s was never confirmed
- [507](../507-a-slow-shard-earned-new-time.md) A shard that was only slow earned its invocations new time
- [508](../508-one-slow-shard-held-back-a-whole-function.md) One slow shard held back all calls of a function
- [509](../509-cold-nodes-end-invocations-late.md) Outcomes were late after many nodes restarted into load (partly mended)
- [510](../510-starved-nodes-end-invocations-late.md) Starved nodes end invocations late (partly mended)
- [511](../511-calls-wait-while-a-lead-moves.md) Calls wait while a shard's lead moves (partly mended)
- [523](../523-a-spill-at-a-stalled-disk-had-no-deadline.md) A spill at a stalled disk had no deadline
- [524](../524-a-stalled-temporary-folder-failed-calls.md) A stalled temporary folder failed the calls that needed code
- [540](../540-a-keys-share-refused-work-on-disks-with-room.md) A key's share refused work on disks that had room
- [570](../570-long-uploads-failed-on-busy-disks.md) Long uploads failed on disks that were busy with them
- [571](../571-a-saturated-shard-took-new-calls.md) A shard on saturated disks took new calls, and ended them late (partly mended)
- [572](../572-a-waiting-call-was-answered-late.md) A call that waited was answered after more than 30 s
- [580](../580-new-calls-competed-with-those-from-before-a-restart.md) New calls competed with those from before a restart (partly mended)
- [581](../581-cold-nodes-handed-over-leads-at-the-worst-time.md) Cold nodes handed over leads at the worst time
- [583](../583-elections-among-cold-nodes-timed-out.md) Elections among cold nodes timed out
- [656](../656-stalled-disks-did-not-count-as-an-outage.md) Stalled disks did not count as an outage at distant nodes
- [820](../820-refusals-kept-cold-nodes-from-electing.md) Refusals kept cold nodes from electing their leaders
- [821](../821-slow-disks-lost-their-leaders.md) Shards that needed a slow disk lost their leaders, and elected none (partly mended)
- [822](../822-cold-nodes-accepted-more-than-they-could-finish.md) Cold nodes accepted far more than they could finish (partly mended)
- [980](../980-a-swamped-leader-kept-its-leads.md) A swamped leader could keep its leads for good
- [981](../981-a-slow-disk-made-a-starved-follower-impatient.md) A slow disk made a starved follower impatient
- [982](../982-recovered-disks-still-failed-invocations.md) Invocations that had written were failed for disks that had recovered (partly mended)
- [1037](../1037-a-split-doubled-the-room-of-its-table.md) A split doubled the room that its table took
- [1081](../1081-a-slow-candidate-was-never-elected.md) A shard with one sound and two slow disks elected no leader (partly mended)
- [1263](../1263-a-sound-candidate-never-waited-for-a-slow-vote.md) A sound candidate never waited for a slow disk's vote
- [1401](../1401-resends-carried-their-large-results.md) Resends of one id filled a node's heap with their results
- [1402](../1402-the-last-campaigns.md) Campaigns with new seeds still break promises of time (open)
- [2424](../2424-renditions-were-cut-short.md) Under load, renditions got 200 and were cut short
- [2470](../2470-large-results-kill-a-node.md) A burst of large results kills a node
- [2471](../2471-slow-uploads-fail-accepted-calls.md) Slow uploads make accepted calls fail
- [2580](../2580-calls-short-of-memory-were-accepted.md) Calls that were short of memory were accepted, and timed out (partly mended)
- [2581](../2581-connections-within-the-limit-were-closed.md) Connections within the limit were closed without a reply
- [2656](../2656-surges-dead-homes-and-moving-leads.md) Surges, dead homes and moving leads (open)
- [2805](../2805-accepted-calls-kept-each-other-from-memory.md) Accepted calls kept each other from memory (partly mended)
- [3034](../3034-calls-waited-for-memory-that-was-free.md) Calls waited for memory that was free
- [3900](../3900-a-light-load-was-refused.md) A light load was refused on starved nodes
- [3902](../3902-parked-calls-outgrew-a-nodes-memory.md) Parked calls outgrew a node's memory
- [3932](../3932-accepted-calls-after-a-whole-restart.md) Accepted calls timed out after a whole restart
- [3961](../3961-gateways-share-a-hot-objects-holders.md) The gateways of a hot object share what its holders can take
- [5305](../5305-allocators-took-a-small-node-past-its-memory.md) What allocators kept took a small node past its memory
- [5400](../5400-a-burst-left-the-cluster-refusing.md) A burst left the cluster refusing
- [5401](../5401-calls-that-waited-for-a-slow-shard-got-others-refused.md) Calls that waited for a slow shard got others refused
- [5402](../5402-what-was-left-of-one-refusals-pause.md) What was left of one refusal's pause
- [5404](../5404-two-floods-outlasted-their-cause.md) Two kinds of flood outlasted their cause
- [6005](../6005-a-late-word-excused-a-handshake.md) A late word excused a paused peer's handshake
- [6300](../6300-a-passed-call-waited-for-a-handshake.md) A call that was passed on waited for a paused peer's handshake
- [6302](../6302-a-lagging-thread-was-taken-for-a-queue.md) A lagging thread was taken for a queue
