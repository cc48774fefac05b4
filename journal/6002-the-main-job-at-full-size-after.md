# The main job at full size, after the work on speed

> Decision, [load](areas/load.md).

## The questions

They are [those of the run before](6000-the-main-job-at-full-size-before.md#the-questions), at the same size: how far is the main job from the limit under churn, where does its time go, and does the history keep the promises?
