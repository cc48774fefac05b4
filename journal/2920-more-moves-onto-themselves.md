# Two more moves onto themselves deleted their objects

> Bug, [clients](areas/clients.md).

**Found by** a review of [entry 2610](2610-a-rule-for-moves-onto-themselves.md).

| How it showed | Cause | Fix |
|---|---|---|
| A mover that names its source's version left a delete marker | Such a copy counted as a restoration, and left no mark | Every copy of the current version onto itself leaves a mark |
| A mover that ends several moves with one batch lost the object that stayed where it was | Any unmarked object in a batch was taken to mean that a folder is being emptied | A copy to another name marks its source as copied. A batch is guarded if all of its objects were copied, to wherever |

| Other option for batches | Verdict |
|---|---|
| Guard every batch | A change of metadata followed by `bucket.objects.all().delete()` would leave an object, and boto3 raises no error for it |
| Let a listing remove the mark, since whoever empties a folder lists it first | Listings carry no attributes, and some movers list again before they delete |
| Remember the sources in the gateway's memory | The batch may reach another node |

**A wrong guess.** We first marked copies of older versions too, since a resent copy names one. That refused a delete after `undelete`, as `BackupTest` showed. So a move whose copy by id is sent twice
still leaves a delete marker, under which its versions stay.

**What stays open, and why no rule closes it.** Take two programs with one key and one SDK. The first changes an object's metadata, checks it with a HEAD, and deletes it on purpose.
The second moves it onto itself and checks the copy. They send the same three requests, so a store deletes for both or for neither. The same holds for a mover that waits for minutes,
and for one whose batch has an object that it never copied. To refuse them all is to refuse, for good, to delete an object whose metadata was changed.

**Tests.** `SelfMoveTest.aBatchWhoseOtherObjectsWereCopiedElsewhereEndsAMoveToo` and `aMoveThatNamesItsSourcesVersionKeepsItsObject`. Both failed before.

**Cost.** The first copy of a version costs one small write in its source's shard. If that fails, the copy still succeeds, and a batch with that source is not guarded.
A client that restores the current version and deletes the object unread within two minutes gets 400.
