package dev.driftwood.wasm.engine.aot;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Accesses whose addresses differ by constants, and which all happen unless one of them traps. So one check from the
 * lowest address to the furthest end traps exactly when one of theirs would. It traps sooner, but no call comes
 * between, and nobody sees the memory of a guest that has trapped.
 *
 * <p>Each access is rewritten as the checked address plus a constant within the checked length. So a mistake about
 * which accesses are neighbours could give a guest a wrong answer, but never a byte outside its memory.
 */
final class AdjacentAccesses {
    /** Constants this close cannot have an address wrap from inside a memory to inside it again. */
    private static final int NEARNESS = 1 << 28;

    /** @param line its place in the function */
    record Member(int line, CStatement.Access access, LinearExpression address) {}

    private final List<Member> members = new ArrayList<>();

    private AdjacentAccesses() {}

    static Collection<AdjacentAccesses> among(List<Member> accesses) {
        SequencedMap<LinearExpression, AdjacentAccesses> groups = new LinkedHashMap<>();
        for (Member member : accesses) {
            LinearExpression rounded =
                    member.address.withConstant(member.address.constant() + NEARNESS / 2 & -NEARNESS);
            groups.computeIfAbsent(rounded, _ -> new AdjacentAccesses()).members.add(member);
        }
        return groups.values();
    }

    boolean isSingle() {
        return members.size() == 1;
    }

    Member first() {
        return members.getFirst();
    }

    LinearExpression lowest() {
        LinearExpression first = first().address;
        int furthestBack = members.stream()
                .mapToInt(member -> member.address.constant() - first.constant())
                .min()
                .orElseThrow();
        return first.withConstant(first.constant() + furthestBack);
    }

    /** Removes their checks, given an expression for the lowest address. Returns the length to check from there. */
    long rewrite(List<CStatement> function, String lowestAddress) {
        int lowest = lowest().constant();
        long length = 0;
        for (Member member : members) {
            long distance = Integer.toUnsignedLong(member.address.constant() - lowest);
            function.set(member.line, member.access.unchecked(lowestAddress + " + " + distance));
            length = Math.max(length, distance + member.access.end());
        }
        return length;
    }
}
