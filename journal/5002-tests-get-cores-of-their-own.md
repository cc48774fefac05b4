# Tests that depend on real time get cores of their own

> Decision, [testing](areas/testing.md). Why do tests fail now and then in CI? About 18 JVMs, their nodes, the lint and a release's build all competed for the same cores.

An outside review named the 15 tests that were likeliest to fail next.

| Tests | What was done |
|---|---|
| Two cases of `HttpServerTest` | [They force their order](5001-a-test-assumed-an-order-of-two-threads.md) |
| `FetchSenderTest` | The product was at fault, and is mended |
| `CampaignTest`, `OutageCampaignTest`, `SplitCampaignTest` | Eight cores each, which is what the manual asks for a campaign. Cold nodes can still be late, which is a known issue |
| `OverloadTest`, `ClientLibrariesTest`, `OneEntryTest`, `StalledDiskTest` | Four cores each, like every test with processes. The last two still count what one election would change. Moving those counts to the simulator was not done, since it has no real log or disk |
| `SlowDisksTest`, `RatisGroupsTest`, `ElectionsTest` | Two cores each. Ratis has no virtual clock |
| `DecoderFuzzTest` and the other properties | The seed comes from the commit's tree, so CI repeats the developer's run |
| `ExampleSiteTest` | It takes a port below those of outgoing connections. Port 0 would not do, since the site's origin is in its bucket's rules before it listens |

| Option | Verdict |
|---|---|
| Cores of its own for every JVM | By reckoning from one run's times, about 45 minutes. A cluster leaves half of its cores idle, and the tests of media and the simulations need no clock |
| **Those that only compute run under `SCHED_IDLE`, on all cores** | Chosen. They take what the others leave, and give way at once. One core in eight belongs to nobody, so they never stand still |

The lint and the test of the release now end before the first test starts. Packing the release also compiles the shipped functions on all cores, which the first cluster would otherwise do on its four.

**Cost.** In one run on 32 cores the first test started after eight minutes, of which the lint took five and a half, mostly on one core. A third of the cores' time then stayed idle. The reckoning of 35 minutes for the whole, where it had been 27, was too low.

**What two cores showed.** `InvocationWorkloadTest` ran its load in the common pool, which then has one thread. The Java client's replies arrive through that pool, so none did. The load now has its own thread, and the client's reliance on the pool is a known issue.
