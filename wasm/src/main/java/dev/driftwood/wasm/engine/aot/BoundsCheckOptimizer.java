package dev.driftwood.wasm.engine.aot;

import java.util.ArrayList;
import java.util.List;

/** Replaces the bounds checks of single accesses by those of a {@link CountedLoop}, or else of their {@link AdjacentAccesses}. */
final class BoundsCheckOptimizer {
    private BoundsCheckOptimizer() {}

    /** The function's last statement must be an {@link CStatement.Other}. */
    static void combine(List<CStatement> function) {
        for (int at = 0; at < function.size(); at++) {
            if (function.get(at) instanceof CStatement.Label(var name, var isLoop) && isLoop) {
                CountedLoop.rewrite(function, at, name);
            }
        }
        var values = new SymbolicValues();
        var accesses = new ArrayList<AdjacentAccesses.Member>();
        for (int at = 0; at < function.size(); at++) {
            CStatement statement = function.get(at);
            if (statement instanceof CStatement.Access access) {
                accesses.add(new AdjacentAccesses.Member(at, access, values.sumIn(access.address())));
            }
            if (statement instanceof CStatement.Access || statement instanceof CStatement.Assignment) {
                values.follow(statement);
            } else {
                AdjacentAccesses.among(accesses).forEach(group -> checkAtFirst(function, group));
                accesses.clear();
                values = new SymbolicValues();
            }
        }
    }

    private static void checkAtFirst(List<CStatement> function, AdjacentAccesses group) {
        if (group.isSingle()) {
            return;
        }
        AdjacentAccesses.Member first = group.first();
        String lowest = "dw_lowest" + first.line();
        LinearExpression address = COperandStack.asSum(first.access().address())
                .plus(
                        1,
                        LinearExpression.of(
                                group.lowest().constant() - first.address().constant()));
        long length = group.rewrite(function, lowest);
        String check = "const u64 " + lowest + " = " + address.c() + "; DW_CHECK(" + lowest + " + " + length + "); ";
        function.set(
                first.line(),
                new CStatement.Other(check + function.get(first.line()).c()));
    }
}
