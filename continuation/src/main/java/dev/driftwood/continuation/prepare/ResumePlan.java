package dev.driftwood.continuation.prepare;

import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How a function can jump from its start to any of its <em>sites</em>, which are the calls that may pause.
 *
 * <p>A branch can only go to the end of a block that is around it. But it makes no difference how early a block opens, so
 * every block that contains a site opens at the start of its <em>region</em>, which is the innermost loop or else the
 * function. So does a new block that ends just before each site, and just before each inner loop that has sites. An
 * {@code if} becomes two blocks. One table at the start of a region then reaches everything in it:
 *
 * <pre>
 * a                      block $b  block $second  block $first
 * call $f                    if flag: br_table $first $second
 * block $b                   a
 *   br_if $b             end  call $f
 *   call $g                  br_if $b
 * end                    end  call $g
 *                        end
 * </pre>
 */
final class ResumePlan {
    /**
     * @param firstSite sites are numbered in the order of the code, so those of a region are consecutive
     * @param blocks those that open at its start, in the order in which they close
     * @param targets for each of its sites, the block to branch to
     */
    record Region(int firstSite, List<ControlBlock> blocks, List<ControlBlock> targets) {
        Region(int firstSite) {
            this(firstSite, new ArrayList<>(), new ArrayList<>());
        }

        private ControlBlock addLabel() {
            blocks.add(ControlBlock.label());
            return blocks.getLast();
        }
    }

    private final Set<ControlBlock> withSites = new HashSet<>();
    private final Map<ControlBlock, Region> regions = new HashMap<>();
    private final Map<ControlBlock, ControlBlock> firstArms = new HashMap<>();

    /** The regions around the instruction that is being planned, with the innermost first. */
    private final Deque<Region> open = new ArrayDeque<>(List.of(new Region(0)));

    ResumePlan(DecodedFunction function, Predicate<TypedInstruction> isSite) {
        withSites.add(function.body());
        function.instructions().stream().filter(isSite).forEach(site -> {
            for (ControlBlock block = site.block(); withSites.add(block); ) {
                block = block.parent();
            }
        });
        regions.put(function.body(), open.element());
        for (TypedInstruction instruction : function.instructions()) {
            if (isSite.test(instruction)) {
                open.element().targets.add(open.element().addLabel());
            } else if (hasSites(instruction.block()) && !instruction.block().equals(function.body())) {
                follow(instruction.opcode(), instruction.block());
            }
        }
    }

    private void follow(int opcode, ControlBlock block) {
        Region region = open.element();
        if (opcode == Opcodes.LOOP) {
            region.addLabel();
            open.push(new Region(region.firstSite + region.targets.size()));
            regions.put(block, open.element());
        } else if (opcode == Opcodes.ELSE) {
            firstArms.put(block, region.addLabel());
        } else if (opcode == Opcodes.END && block.isLoop()) {
            open.pop();
            Region outer = open.element();
            outer.targets.addAll(Collections.nCopies(region.targets.size(), outer.blocks.getLast()));
        } else if (opcode == Opcodes.END) {
            region.blocks.add(block);
        }
    }

    boolean hasSites(ControlBlock block) {
        return withSites.contains(block);
    }

    /** For the function's body, or a loop that has sites. */
    Region regionOf(ControlBlock block) {
        return Objects.requireNonNull(regions.get(block));
    }

    /** Where an {@code if} that has sites goes when its condition is false. */
    ControlBlock firstArmOf(ControlBlock conditional) {
        return firstArms.getOrDefault(conditional, conditional);
    }
}
