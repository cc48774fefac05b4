package dev.driftwood.gateway.api;

import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.NoticeSecret;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.Invocations;
import dev.driftwood.invocation.failure.FailureSearch;
import dev.driftwood.invocation.notice.NoticeService;
import dev.driftwood.invocation.wire.FailureQuery;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.store.outbox.FailurePage;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists failed invocations, and lists, retries and discards failing notices. A key sees only its own, and the owner sees all. */
public record FailureEndpoints(
        FailureSearch failed,
        Invocations invocations,
        NoticeService notices,
        Credentials owner,
        ShardSurveyLimiter surveys) {
    private static final int RECORDS_AT_ONCE = 8;

    record FailedInvocations(
            List<InvocationBody> invocations, @Nullable String next, int unreachableShards) {}

    record FailingNotices(
            List<FailingNotice> notices, @Nullable String next, int unreachableShards) {}

    /** @param nextAttempt null once it has been given up */
    record FailingNotice(
            String invocation,
            String sent,
            String url,
            int attempts,
            String error,
            @Nullable String nextAttempt) {}

    /** @param unconfirmed how many more it tried to change */
    record Changed(int changed, int unconfirmed, @Nullable String next, int unreachableShards) {}

    public List<Endpoint> endpoints() {
        AcceptedInputs page = AcceptedInputs.NONE.withParameters("since", "limit", "from", "wait");
        return Stream.of(
                        Endpoint.of("list_invocations", "GET", "/v1/invocations", surveys.inTurn(this::listInvocations))
                                .accepting(page.withParameters("state", "function")),
                        Endpoint.of("list_notices", "GET", "/v1/notices", surveys.inTurn(this::listNotices))
                                .accepting(page),
                        Endpoint.of(
                                        "retry_notices",
                                        "POST",
                                        "/v1/notices/retry",
                                        surveys.inTurn(call -> change(call, notices::retry)))
                                .accepting(page),
                        Endpoint.of(
                                        "discard_notices",
                                        "DELETE",
                                        "/v1/notices",
                                        surveys.inTurn(call -> change(call, notices::discard)))
                                .accepting(page),
                        Endpoint.of("notice_secret", "GET", "/v1/notices/secret", this::secret))
                .map(endpoint -> endpoint.openTo(Audience.ANY_KEY))
                .toList();
    }

    private Response listInvocations(Endpoint.Call call) throws RequestFailure {
        if (!call.request().target().parameter("state").equals(Optional.of("failed"))) {
            throw ErrorCode.INVALID_ARGUMENT.because("Only failed invocations can be listed. Add state=failed.");
        }
        FailureSearch.Page page = failed.find(queryOf(call), ShardSurveyLimiter.patienceOf(call));
        List<InvocationBody> records = new ArrayList<>();
        Optional<SendPosition> next = page.next();
        long bytes = 0;
        for (List<IndexedFailure> batch : page.failures().stream()
                .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                .toList()) {
            if (bytes > FailurePage.MAX_BYTES) {
                next = Optional.of(batch.getFirst().getPosition());
                break;
            }
            for (InvocationRecord record : recordsOf(batch)) {
                records.add(InvocationBody.of(idFor(call, record.id()), record));
                bytes += Json.bytes(records.getLast()).length;
            }
        }
        return Json.response(200, new FailedInvocations(records, Pages.next(next), page.unreachableShards()));
    }

    /** A record may have expired since the index was read, and its id may then name another invocation. */
    private List<InvocationRecord> recordsOf(List<IndexedFailure> batch) throws RequestFailure {
        List<Future<Optional<InvocationRecord>>> lookUps;
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            lookUps = batch.stream()
                    .map(failure -> threads.submit(() -> invocations.find(failure.getInvocation())))
                    .toList();
        }
        if (lookUps.stream().anyMatch(lookUp -> lookUp.state() != Future.State.SUCCESS)) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("A shard stopped answering during the listing. Try again.");
        }
        return lookUps.stream()
                .flatMap(lookUp -> lookUp.resultNow().stream())
                .filter(record -> record.state() == InvocationRecord.State.FAILED)
                .toList();
    }

    private Response listNotices(Endpoint.Call call) throws RequestFailure {
        FailureSearch.Page page = notices.failing().find(queryOf(call), ShardSurveyLimiter.patienceOf(call));
        List<FailingNotice> found = noticesIn(page).stream()
                .map(notice -> new FailingNotice(
                        idFor(call, notice.getInvocation()),
                        Instant.ofEpochMilli(notice.getPosition().getTimeMillis())
                                .toString(),
                        notice.getUrl(),
                        notice.getAttempts(),
                        notice.getError(),
                        notice.hasDueMillis()
                                ? Instant.ofEpochMilli(notice.getShownDueMillis())
                                        .toString()
                                : null))
                .toList();
        return Json.response(200, new FailingNotices(found, Pages.next(page.next()), page.unreachableShards()));
    }

    private Response change(Endpoint.Call call, ToIntFunction<List<Notice>> change) throws RequestFailure {
        FailureSearch.Page page = notices.failing().find(queryOf(call), ShardSurveyLimiter.patienceOf(call));
        int changed = change.applyAsInt(noticesIn(page));
        return Json.response(
                200,
                new Changed(
                        changed, page.failures().size() - changed, Pages.next(page.next()), page.unreachableShards()));
    }

    private Response secret(Endpoint.Call call) {
        return Json.response(
                        200,
                        Map.of("secret", new NoticeSecret(owner, call.caller().account()).reveal()))
                .with("Cache-Control", "no-store");
    }

    private static List<Notice> noticesIn(FailureSearch.Page page) {
        return page.failures().stream().map(IndexedFailure::getNotice).toList();
    }

    static String idFor(Endpoint.Call call, String id) {
        String prefix = call.caller().invocationPrefix();
        return id.startsWith(prefix) ? id.substring(prefix.length()) : id;
    }

    static FailureQuery queryOf(Endpoint.Call call) throws RequestFailure {
        RequestTarget target = call.request().target();
        var query = FailureQuery.newBuilder()
                .setAccount(call.caller().account())
                .setLimit(Pages.limit(call))
                .setFunction(target.parameter("function").orElse(""));
        Pages.from(call, SendPosition.parser()).ifPresent(query::setFrom);
        try {
            target.parameter("since")
                    .ifPresent(
                            since -> query.setSinceMillis(Instant.parse(since).toEpochMilli()));
        } catch (DateTimeException | ArithmeticException _) {
            throw ErrorCode.INVALID_ARGUMENT.because("'since' is a time such as 2027-01-05T06:30:00Z.");
        }
        return query.build();
    }
}
