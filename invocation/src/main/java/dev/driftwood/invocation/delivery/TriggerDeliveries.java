package dev.driftwood.invocation.delivery;

import com.google.protobuf.CodedOutputStream;
import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerHooks;
import dev.driftwood.invocation.home.RevivalLedger;
import dev.driftwood.invocation.notice.NoticeMachine;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;

/**
 * Ties a triggered invocation to the event that it delivers, within the ledger's commands, and queues the notice of its last outcome.
 *
 * <h2>Why a trigger acts on each version exactly once</h2>
 *
 * <ol>
 *   <li><b>The event and the invocation share a log.</b> The write queued one event in its shard's {@link Outbox}, and the
 *       invocation's id is routed to the written object. So its home is that shard, and no split can part the two.
 *   <li><b>Acceptance consumes the event.</b> Home accepts the invocation only in a command that finds its event waiting,
 *       and marks it as running. Any other send is denied, whether it comes from a deposed leader or arrives after the
 *       invocation's record has expired. So unless the home is revived, nothing depends on how long records are kept.
 *   <li><b>The ending settles the event,</b> in the same command. It waits again only if the platform failed the invocation, or
 *       a job's object is {@linkplain EventObject#renewEventOfJob back}. A failure has written nothing and never will, so the next invocation repeats nothing.
 * </ol>
 *
 * The dispatcher only proposes acceptances, so it may crash, lag or have a rival.
 */
public class TriggerDeliveries implements LedgerHooks {
    /** A function that kills its nodes looks like a failure of the platform, and must not do so for ever. */
    private static final int MAX_RETRIES = 6;

    private static final int MAX_MESSAGE_CHARACTERS = 512;

    /** A failure has to fit in a shard's answer to a listing. Only one of format V37 or from a revival has writes, and its record has them all. */
    private static final int MAX_WRITES_BYTES = 96 << 10;

    private final Table homes;
    private final ApplyContext context;

    public TriggerDeliveries(Table homes, ApplyContext context) {
        this.homes = homes;
        this.context = context;
    }

    private LostDeliveryGuard lost() {
        return new LostDeliveryGuard(homes, context, this);
    }

    @Override
    public Entry accepted(Entry entry) {
        return lost().endIfActedOn(entry);
    }

    /** A function usually fails when it finds its object missing. A workflow may go on from that, so it judges its own steps. */
    @Override
    public Ending reword(Request request, Ending ending) {
        if (request.hasStep()
                || !ending.getFault().getOfFunction()
                || !new EventObject(homes, request.getOrigin()).wasDeleted()) {
            return ending;
        }
        return ending.toBuilder()
                .setFault(Fault.newBuilder()
                        .setCode(CommitLedger.OBJECT_DELETED)
                        .setMessage(request.getOrigin().getObject() + " has been deleted, and the function failed with "
                                + ending.getFault().getCode()))
                .build();
    }

    @Override
    public void ended(Entry unfinished, Entry ended) {
        NoticeMachine.queueRequests(homes, ended);
        if (end(unfinished, ended)) {
            NoticeMachine.queue(homes, ended);
        }
    }

    @Override
    public void expired(Entry entry) {
        lost().renewIfAwaited(entry);
    }

    @Override
    public void noteMissingReceipts(long subscription) {
        lost().noteMissingReceipts(subscription);
    }

    @Override
    public boolean begin(Request request) {
        Origin origin = request.getOrigin();
        return !request.hasOrigin()
                || (InvocationIds.isAtHome(request.getId(), origin.getObject())
                        && Outbox.beside(homes)
                                .begin(
                                        origin.getSubscription(),
                                        origin.getSerial(),
                                        origin.getObject(),
                                        origin.getVersion()));
    }

    /** Its trigger may begin another invocation in its place. */
    @Override
    public void park(Entry unfinished) {
        if (unfinished.getRequest().hasOrigin()) {
            Origin origin = unfinished.getRequest().getOrigin();
            Outbox.beside(homes).park(origin.getSubscription(), origin.getSerial());
        }
    }

    /** Returns whether the outcome is the last word, which it is unless its event will be sent again. */
    public boolean end(Entry unfinished, Entry ended) {
        if (!unfinished.getRequest().hasOrigin()) {
            return true;
        }
        Outbox outbox = Outbox.beside(homes);
        long subscription = unfinished.getRequest().getOrigin().getSubscription();
        long serial = unfinished.getRequest().getOrigin().getSerial();
        if (completesItsEvent(ended)) {
            outbox.complete(subscription, serial);
            return true;
        }
        Fault fault = ended.getEnding().getFault();
        if (!fault.getOfFunction() && fault.getCode().equals(CommitLedger.OBJECT_DELETED)) {
            if (new EventObject(homes, unfinished.getRequest().getOrigin()).renewEventOfJob()) {
                outbox.retry(subscription, serial, 0);
                return false;
            }
            outbox.skip(subscription, serial);
            return true;
        }
        // Waiting for a shard that is down says nothing about the function, so it uses up no retry.
        int retries =
                outbox.begun(subscription, serial).map(Event::getRetries).orElse(0) + (unfinished.hasBlocked() ? 0 : 1);
        boolean mayHaveWritten = ended.getWritesCount() > 0 || fault.getMayHaveUnlistedWrites();
        if (!fault.getOfFunction() && !mayHaveWritten && retries <= MAX_RETRIES) {
            outbox.retry(subscription, serial, retries);
            return false;
        }
        fail(ended);
        return true;
    }

    /** Lists its event, if it has one, among those that only a person sends again. */
    public void fail(Entry ended) {
        if (ended.getRequest().hasOrigin()) {
            Origin origin = ended.getRequest().getOrigin();
            Outbox.beside(homes)
                    .fail(
                            origin.getSubscription(),
                            origin.getSerial(),
                            failureOf(ended).build());
        }
    }

    /** If the invocation had completed an event, and has now lost writes, that event is listed among the failed ones. */
    @Override
    public void amend(Entry before, Entry amended) {
        if (before.getRequest().hasOrigin() && completesItsEvent(before) && !completesItsEvent(amended)) {
            Origin origin = before.getRequest().getOrigin();
            Event event = Event.newBuilder()
                    .setObject(origin.getObject())
                    .setVersion(origin.getVersion())
                    .setIsDelete(origin.getIsDelete())
                    .setIsWalked(origin.getIsOfJob())
                    .setWrittenMillis(before.getRequest().getTimeMillis())
                    .addAllCauses(origin.getCausesList().stream()
                            .filter(cause -> cause != origin.getSubscription())
                            .toList())
                    .build();
            Outbox.beside(homes)
                    .failAfterAll(
                            origin.getSubscription(), event, failureOf(amended).build());
        }
    }

    private static boolean completesItsEvent(Entry ended) {
        return !ended.getEnding().hasFault() || RevivalLedger.hasAllItsWrites(ended);
    }

    public DeliveryFailure.Builder failureOf(Entry ended) {
        Fault fault = ended.getEnding().getFault();
        DeliveryFailure.Builder failure = DeliveryFailure.newBuilder()
                .setCode(shortened(fault.getCode()))
                .setMessage(shortened(fault.getMessage()))
                .setDelivery(ended.getRequest().getId());
        if (!homes.isCommandFromV51OrEarlier()) {
            failure.setCommittedSteps(0);
        }
        int bytes = 0;
        for (AppliedWrite write : ended.getWritesList()) {
            bytes += CodedOutputStream.computeStringSize(DeliveryFailure.WRITES_FIELD_NUMBER, write.getKey());
            if (bytes <= MAX_WRITES_BYTES) {
                failure.addWrites(write.getKey());
            }
        }
        return failure.setUnlistedWrites(ended.getWritesCount() - failure.getWritesCount());
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= MAX_MESSAGE_CHARACTERS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_MESSAGE_CHARACTERS));
    }
}
