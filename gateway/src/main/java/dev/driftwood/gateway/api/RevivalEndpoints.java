package dev.driftwood.gateway.api;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.Invocations;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.replication.revival.RevivalPlan.Preference;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** For operators: the plan of a revival, and carrying it out. */
public record RevivalEndpoints(Groups groups, MapCache maps, Invocations invocations, MonotonicClock clock) {
    private static final Duration WAIT = Duration.ofSeconds(25);
    private static final Duration WAIT_FOR_AUDITS = Duration.ofSeconds(15);
    private static final AcceptedInputs OPTIONS =
            AcceptedInputs.NONE.withParameters("dry_run", "empty", "use_damaged", "use_sound");

    /** @param folder where the copy is in that node's data folder. Null if the group begins empty */
    record Step(String group, String node, @Nullable String folder, String loses) {}

    record DamagedCopy(String group, String node, String folder, long lastEntry, boolean isUsed) {}

    record Choice(String group, String copies) {}

    /** @param stillChecking the shards that have yet to list their calls that have lost writes */
    record Plan(
            List<String> revived,
            List<Step> steps,
            List<String> banned,
            List<String> withoutCopy,
            List<DamagedCopy> damaged,
            List<Choice> choices,
            List<String> stillChecking) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("revive", "POST", "/v1/nodes/{names}/gone", this::revive)
                        .accepting(OPTIONS),
                Endpoint.of("revive_restored", "POST", "/v1/cluster/revive", this::revive)
                        .accepting(OPTIONS));
    }

    private Response revive(Endpoint.Call call) throws RequestFailure {
        RequestTarget target = call.request().target();
        var request = new Revival.Request(
                Set.copyOf(split(call.variable())),
                groupsIn(target, "empty"),
                preferencesIn(target),
                call.flag("dry_run"));
        Deadline deadline = Deadline.after(clock, WAIT);
        RevivalPlan plan = run(request, deadline);
        if (!request.isDryRun() && !plan.withoutCopy().isEmpty()) {
            throw ErrorCode.NO_COPY_LEFT.because(
                    ("Revived %s. No copy is left of %s, whose keys get 503. If a disk that held one turns up, start its node"
                                    + " and ask again. Otherwise name them to --empty, which gives up all their data.")
                            .formatted(plan.revived(), plan.withoutCopy()));
        }
        List<ShardId> stillChecking = request.isDryRun() || plan.steps().isEmpty()
                ? List.of()
                : invocations.awaitAudits(maps.current(), deadline.atMost(WAIT_FOR_AUDITS));
        return Json.response(200, describe(plan, request.isDryRun(), stillChecking));
    }

    private RevivalPlan run(Revival.Request request, Deadline deadline) throws RequestFailure {
        try {
            RevivalPlan plan = groups.revive(request, deadline);
            if (!request.isDryRun() && plan.withoutCopy().isEmpty()) {
                awaitService(plan, deadline);
            }
            return plan;
        } catch (IllegalArgumentException e) {
            throw ErrorCode.NO_SUCH_NODE.because(String.valueOf(e.getMessage()));
        } catch (NotApplied e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The revival has not begun: " + e.getMessage() + ".");
        } catch (OutcomeUnknown e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because(
                    "Some groups may be revived, but not all. Ask again, which is safe: " + e.getMessage() + ".");
        }
    }

    /** Only a group's leader tells the map of its new epoch. */
    private void awaitService(RevivalPlan plan, Deadline deadline) throws OutcomeUnknown {
        Predicate<GroupId> serves = group -> maps.current()
                .group(group)
                .filter(placed -> placed.votersIndex() >= plan.epoch().firstIndex())
                .isPresent();
        deadline.await(() -> plan.revived().stream().allMatch(serves));
        List<GroupId> silent = plan.revived().stream().filter(serves.negate()).toList();
        if (!silent.isEmpty()) {
            throw new OutcomeUnknown(silent + " have been started, but do not serve yet");
        }
    }

    private static Plan describe(RevivalPlan plan, boolean isDryRun, List<ShardId> stillChecking) {
        List<Step> steps = plan.steps().stream()
                .filter(step -> plan.choices().stream()
                        .noneMatch(choice -> choice.group().equals(step.group())))
                .sorted(Comparator.comparingInt(step -> step.group().value()))
                .map(step -> new Step(
                        step.group().toString(),
                        step.heir().name(),
                        step.source().map(copy -> copy.entry().getFolder()).orElse(null),
                        plan.lossOf(step)))
                .toList();
        return new Plan(
                isDryRun ? List.of() : print(plan.revived()),
                steps,
                steps.isEmpty() ? List.of() : print(plan.banned()),
                print(plan.withoutCopy()),
                plan.damaged().stream()
                        .map(copy -> new DamagedCopy(
                                copy.group().toString(),
                                copy.holder().name(),
                                copy.entry().getFolder(),
                                copy.end().index(),
                                plan.sources().anyMatch(copy::equals)))
                        .sorted(Comparator.comparing(DamagedCopy::group).thenComparing(DamagedCopy::node))
                        .toList(),
                plan.choices().stream()
                        .map(choice -> new Choice(choice.group().toString(), choice.describe()))
                        .toList(),
                print(stillChecking));
    }

    private static Map<GroupId, Preference> preferencesIn(RequestTarget target) throws RequestFailure {
        var preferences = new HashMap<GroupId, Preference>();
        groupsIn(target, "use_damaged").forEach(group -> preferences.put(group, Preference.DAMAGED));
        for (GroupId group : groupsIn(target, "use_sound")) {
            if (preferences.put(group, Preference.SOUND) != null) {
                throw ErrorCode.INVALID_ARGUMENT.because(
                        group + " can use its damaged copy or its sound one, but not both.");
            }
        }
        return preferences;
    }

    private static Set<GroupId> groupsIn(RequestTarget target, String parameter) throws RequestFailure {
        var named = new HashSet<GroupId>();
        for (String name : split(String.join(",", target.all(parameter)))) {
            named.add(groupNamed(name));
        }
        return named;
    }

    private static GroupId groupNamed(String name) throws RequestFailure {
        if (name.equals(GroupId.MAP.toString())) {
            return GroupId.MAP;
        }
        if (!name.matches("shard-[1-9][0-9]{0,8}")) {
            throw ErrorCode.INVALID_ARGUMENT.because("A group is named map, or like shard-7.");
        }
        return new ShardId(Integer.parseInt(name.substring("shard-".length())));
    }

    private static List<String> split(String names) {
        return names.isEmpty() ? List.of() : List.of(names.split(",", -1));
    }

    private static List<String> print(Collection<?> things) {
        return things.stream().map(Object::toString).toList();
    }
}
