package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.engine.aot.SymbolicValues.Comparison;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A loop that calls nothing and has one way out, on a counter. How many turns it is sure to make can be known at its
 * start, and an address that moves by equal steps is in bounds on all of them if it is on the first and the last. So
 * those turns run with neither checks nor polls, which also lets clang use vector instructions:
 *
 * <pre>
 * again: poll;                          again: poll;
 *   check(p); x += *p; p += 4;            last = min(turns until p == end, MAX_TURNS) - 1;
 *   if (p != end) goto again;             first = p; check(first, first + 4 * last); more = p + 4 + 4 * last != end;
 *                                         for (turn = 0; turn &lt;= last; turn++) { x += first[4 * turn]; p += 4; }
 *                                         if (more) goto again;
 * </pre>
 *
 * <p>As with {@link AdjacentAccesses}, the sandbox does not rest on the analysis: what runs is the loop that was checked.
 */
final class CountedLoop {
    /** Together these bound the time between two polls. */
    private static final int MAX_TURNS = 1024;

    private static final int MAX_STATEMENTS = 2000;

    private final List<CStatement> function;
    private final int start;
    private final SymbolicValues values = new SymbolicValues();
    private final List<AdjacentAccesses.Member> onEveryTurn = new ArrayList<>();

    private CountedLoop(List<CStatement> function, int start) {
        this.function = function;
        this.start = start;
    }

    /** Does nothing unless such a loop follows the label at {@code start}. */
    static void rewrite(List<CStatement> function, int start, String label) {
        new CountedLoop(function, start).followTo(label);
    }

    private void followTo(String ownLabel) {
        var skippingTo = new HashSet<String>();
        for (int at = start + 1; at <= start + MAX_STATEMENTS; at++) {
            boolean isCertain = skippingTo.isEmpty();
            CStatement statement = function.get(at);
            switch (statement) {
                case CStatement.Jump jump
                when jump.labels().contains(ownLabel) -> {
                    if (isCertain && jump.condition() != null) {
                        count(at, values.conditionIn(jump.condition()), ownLabel);
                    }
                    return;
                }
                case CStatement.Jump jump -> skippingTo.addAll(jump.labels());
                case CStatement.Label label when skippingTo.contains(label.name()) -> skippingTo.remove(label.name());
                case CStatement.Label _, CStatement.Other _ -> {
                    return;
                }
                case CStatement.Access access
                when isCertain -> {
                    onEveryTurn.add(new AdjacentAccesses.Member(at, access, values.sumIn(access.address())));
                    values.follow(access);
                }
                case CStatement.Assignment _ when isCertain -> values.follow(statement);
                case CStatement.Access _, CStatement.Assignment _ -> values.followPerhaps(statement);
            }
        }
    }

    private void count(int end, Comparison goesOn, String label) {
        Optional<Integer> leftStep =
                stepOf(goesOn.left()).filter(LinearExpression::isConstant).map(LinearExpression::constant);
        Optional<Integer> rightStep =
                stepOf(goesOn.right()).filter(LinearExpression::isConstant).map(LinearExpression::constant);
        if (leftStep.isEmpty() || rightStep.isEmpty()) {
            return;
        }
        lastTurn(goesOn, leftStep.get(), rightStep.get()).ifPresent(last -> {
            String more = "dw_more" + start;
            String head =
                    "%s; { const s64 dw_last = DW_LEAST(%s, %d); %s = %s %s %s; %s for (s64 dw_turn = 0; dw_turn <= dw_last; dw_turn++) {"
                            .formatted(
                                    "int " + more,
                                    last,
                                    MAX_TURNS - 1,
                                    more,
                                    onLastTurn(goesOn.type(), goesOn.left(), leftStep.get()),
                                    goesOn.relation(),
                                    onLastTurn(goesOn.type(), goesOn.right(), rightStep.get()),
                                    hoistChecks());
            function.set(start, new CStatement.Other(function.get(start).c() + head));
            function.set(end, new CStatement.Other("}} if (" + more + ") goto " + label + ";"));
        });
    }

    /** An expression for a turn, counted from zero, that the loop will certainly reach. */
    private static Optional<String> lastTurn(Comparison goesOn, int leftStep, int rightStep) {
        long closing = (long) leftStep - rightStep;
        if (goesOn.relation().equals("!=")) {
            LinearExpression gap = goesOn.right().plus(-1, goesOn.left()).times(Long.signum(closing));
            return closing == 0
                    ? Optional.empty()
                    : Optional.of("(s64)(%s / %du)".formatted(gap.c(), Math.abs(closing)));
        }
        if (goesOn.relation().equals("==") || leftStep < 0 || rightStep > 0 || closing == 0) {
            return Optional.empty();
        }
        long roundingUp = goesOn.relation().equals("<") ? closing - 1 : closing;
        String gap = "(s64)(%1$s)%2$s - (%1$s)%3$s + %4$d"
                .formatted(goesOn.type(), goesOn.right().c(), goesOn.left().c(), roundingUp);
        return Optional.of("(s64)((u64)DW_MOST(%s, 0) / %d)".formatted(gap, closing));
    }

    private static String onLastTurn(String type, LinearExpression value, int step) {
        return "(%s)(%s + (u32)dw_last * %s)"
                .formatted(type, value.c(), LinearExpression.of(step).c());
    }

    private String hoistChecks() {
        var c = new StringBuilder();
        for (AdjacentAccesses group : AdjacentAccesses.among(onEveryTurn)) {
            stepOf(group.lowest()).ifPresent(step -> {
                String first = "dw_first" + group.first().line();
                String stride = "dw_stride" + group.first().line();
                long length = group.rewrite(function, first + " + dw_turn * " + stride);
                c.append("const s64 %1$s = %2$s, %3$s = (s32)%4$s; DW_CHECK_BETWEEN(%1$s, %1$s + dw_last * %3$s, %5$d);"
                        .formatted(first, group.lowest().c(), stride, step.c(), length));
            });
        }
        return c.toString();
    }

    /** What each turn adds to a value, if that is always the same. */
    private Optional<LinearExpression> stepOf(LinearExpression value) {
        LinearExpression step = LinearExpression.of(0);
        for (Map.Entry<String, Integer> term : value.terms().entrySet()) {
            LinearExpression change = values.sumIn(term.getKey()).plus(-1, LinearExpression.of(term.getKey()));
            if (!SymbolicValues.isVariable(term.getKey())
                    || !change.terms().keySet().stream().allMatch(values::isUnchanged)) {
                return Optional.empty();
            }
            step = step.plus(term.getValue(), change);
        }
        return Optional.of(step);
    }
}
