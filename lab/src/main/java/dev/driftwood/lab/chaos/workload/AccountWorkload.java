package dev.driftwood.lab.chaos.workload;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The errands of {@link Traffic#ACCOUNTS}. An account's balance is its size, so every read and every listing shows it. */
record AccountWorkload(Clients clients, UnaryOperator<String> newId, String name, Keys keys, SplittableRandom random) {
    private static final int ACCOUNTS = 6;
    private static final int LARGEST_AMOUNT = 9;
    private static final int MOST_LOOKS = 40;

    /** Half take the lock. Meanwhile an onlooker reads the two accounts in turn, to catch one written and the other not. */
    void transfer() {
        List<String> two = random.ints(0, ACCOUNTS)
                .distinct()
                .limit(2)
                .mapToObj(this::account)
                .toList();
        int amount = random.nextInt(1, LARGEST_AMOUNT + 1);
        var steps = new ArrayList<Step>();
        if (random.nextBoolean()) {
            steps.add(lock());
        }
        steps.add(new Step(Action.ADD, List.of(two.getFirst()), Integer.toString(-amount)));
        if (random.nextInt(10) == 0) {
            steps.add(new Step(random.nextBoolean() ? Action.FAIL : Action.TRAP, List.of(), null));
        }
        steps.add(new Step(Action.ADD, List.of(two.getLast()), Integer.toString(amount)));
        // A home that shares a shard with one of the accounts writes that one in the entry that commits.
        PlannedInvocation order = PlannedInvocation.ofProbe(name, new Script(name, steps, 0))
                .sometimesRoutedTo(two.getFirst(), newId, random);

        var isOver = new AtomicBoolean();
        SplittableRandom onlookers = random.split();
        Runnable send = () -> {
            new Invoker(clients, random).send(order);
            isOver.set(true);
        };
        Runnable look = () -> {
            for (int looks = 0; looks < MOST_LOOKS && !isOver.get(); looks++) {
                clients.get(clients.any(onlookers), two.get(looks % 2));
            }
        };
        Parallel.forEach(List.of(send, look), Runnable::run);
    }

    void sumUnderTheLock() {
        List<Step> steps = Stream.concat(
                        Stream.of(lock()),
                        IntStream.range(0, ACCOUNTS).mapToObj(i -> new Step(Action.READ, List.of(account(i)), null)))
                .toList();
        new Invoker(clients, random).send(PlannedInvocation.ofProbe(newId.apply(name), new Script(name, steps, 0)));
    }

    private Step lock() {
        return new Step(Action.LOCK, List.of(keys.use("accounts.lock")), null);
    }

    private String account(int number) {
        return keys.use("account-" + number);
    }
}
