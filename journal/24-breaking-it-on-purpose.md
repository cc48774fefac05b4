# The system is broken on purpose by an agent, not by switches

> Decision, [testing](areas/testing.md). Can the checker fail? It catches six deliberate breakages, and missed four at first.

## The problem

A checker that has never failed proves nothing. Six breakages must each be caught, and none may be reachable in a release.

## The options

Switches in the product would be one typing mistake from a real cluster. Patches rot unseen, and each needs a build of
its own. Neither was built. `Sabotage` is a Java agent in the lab's test sources that rewrites a method or two as classes
load, Ratis's among them. `SabotageTest` fails when a target is renamed. Only a wrong history counts as caught: a slow or
dead node does not.

## What was caught

`scripts/sabotage.sh` holds the campaigns. They ran on a machine with a load average of 25 to 110.

| Breakage | Violations |
|---|---|
| Acknowledge at one replica | 79 saved, 8 once, 20 linearizable, 2 fresh, 20 one outcome |
| Skip the sync of object files | 19 saved |
| Forget applied writes | 256 saved, 55 once, 21 linearizable |
| Skip the intent: number the writes, but do not hold a retry to what was read | 486 saved, 224 once, 27 linearizable. The same campaign on healthy nodes found no wrong answer |
| Read without the look-up | 50 linearizable, 33 fresh, 60 one outcome |
| Trust an old disk | 187 saved, 6 once, 40 linearizable, 20 fresh, 80 one outcome, 2 right result |

## What was missed first

These say more about what a clean campaign is worth than the table does.

- **Skipping the intent passed** two kills and two pauses at 30 clients a second. It shows only when a retry reads something
  new, which took churn at 80 a second.
- **Forgetting applied writes** was caught by a short campaign of kills and pauses once, and not when that was run again.
  It now gets churn too.
- **Trusting an old disk passed three campaigns on four nodes.** In two, the only fault drew an empty disk rather than an
  old one. In the third, the starved nodes took about 14 s to start serving, and the node with the write is asleep for only
  12 to 16 s. So on a busy machine that fault can end before it has tested anything.
- Reading without the look-up broke the deployment of functions, so that there was no history to judge. It now begins
  after a node's first 200 reads.
