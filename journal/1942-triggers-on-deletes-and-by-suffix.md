# Triggers on deletes, and by suffix

> Decision, [invocations](areas/invocations.md).

A deleted photo's thumbnails stayed public, and every sidecar file became a listed failure.

**One queue for both.** S3 has a notification for each kind of event, and no order between them. Here a delete is one more event in the
object's queue, so it cannot overlap the write before it.

**Order is not enough.** I first had `thumbnail` delete its outputs when `event` is `delete`. But an event that is tried again goes to the back
of its queue, so an old delete can run after a newer write, and remove a live photo's thumbnail. And a write whose photo was deleted a moment
later is a useless failure. So `thumbnail` goes by the photo as it is now. Whichever event runs last leaves the right state.

**Suffixes ignore the case of ASCII letters,** unlike S3's, because phones write `.JPG` and `.HEIC`. Other letters are not folded: replicas
match suffixes when they apply a command, and must agree whatever release of Unicode they have.

**Lifecycle rules' deletes are queued unmatched,** and the leader matches them in batches. That costs two short-lived rows for each
expired object, even with no trigger, and keeps subscriptions out of the enforcer.

**A filter only widens,** for the reason that a prefix does: an unmatched event does not say under which definition it was written.
