package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Fetched;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.load.Arrivals;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Uneven, open-loop load. Each arrival is one client with one errand, and a seed repeats the arrivals and the errands.
 * Call {@link #prepare}, {@link #run} and {@link #audit}, in that order.
 */
public final class Workload {
    private static final Duration GENERATION = Duration.ofSeconds(10);
    private static final Duration SETTING_UP = Duration.ofMinutes(3);
    private static final Duration AIMING = Duration.ofSeconds(3);
    private static final Duration AIMING_PAUSE = Duration.ofMillis(2);
    private static final Duration REREADING_PAUSE = Duration.ofMillis(200);

    /** Each holds a socket. Arrivals beyond this stay away. */
    private static final int MOST_CLIENTS = 3000;

    /** One second in this many brings a burst, which is as large as this many calm seconds. */
    private static final int BURST_EVERY = 8;

    private static final int BURST_SIZE = 4;
    private static final int LOOK_UPS_AT_ONCE = 64;

    /** A node shares work from the third identical request on. */
    private static final int CROWD = 5;

    private final Clients clients;
    private final Corpus corpus;
    private final ShippedFunctionCalls shipped;
    private final long seed;
    private final Set<String> ids = ConcurrentHashMap.newKeySet();
    private final LoadGenerator generator = new LoadGenerator();
    private final List<CompletableFuture<Void>> largeHeaps = new CopyOnWriteArrayList<>();
    private final AtomicInteger aims = new AtomicInteger();

    /** Keeps this recording apart from earlier ones against the same cluster. */
    private final String tag = Long.toString(Span.now() / 1_000_000, Character.MAX_RADIX);

    private volatile Keys keys = new Keys("chaos-" + tag);
    private volatile String hotKey = keys.logs().getFirst();
    private volatile RetryPolicy retries = RetryPolicy.INSISTENT;
    private volatile @Nullable AdminWorkload administration;
    private volatile @Nullable TriggerWorkload tallies;
    private volatile @Nullable JobWorkload jobs;
    private final WorkflowWorkload workflows;

    public Workload(Clients clients, Corpus corpus, long seed) {
        this.clients = clients;
        this.corpus = corpus;
        this.shipped = new ShippedFunctionCalls(corpus);
        this.seed = seed;
        this.workflows = new WorkflowWorkload(clients, keys.bucket());
    }

    /** Deploys the functions and uploads the media. Every node must be up. */
    public void prepare(Traffic traffic, Path scratch) {
        var modules = new TreeMap<String, Path>(Checkout.shippedFunctions());
        modules.put(Request.Invoke.PROBE, Scripts.probe());
        if (traffic == Traffic.RACES) {
            modules.put(Request.Invoke.COUNTER, RaceWorkload.compileCounter(scratch));
        }
        if (traffic == Traffic.WORKFLOWS) {
            modules.put(WorkflowWorkload.FUNCTION, WorkflowWorkload.module());
        }
        List<Target> nodes = clients.all();
        var turn = new AtomicInteger();
        Parallel.forEach(modules.entrySet(), (Map.Entry<String, Path> module) -> {
            NodeClient node =
                    nodes.get(turn.getAndIncrement() % nodes.size()).http().withTimeout(SETTING_UP);
            Retrying.untilOk(SETTING_UP, () -> node.deploy(module.getKey(), Folders.readBytes(module.getValue())));
        });
        Target first = nodes.getFirst();
        for (String bucket : List.of(keys.bucket(), Corpus.BUCKET)) {
            Retrying.untilOk(SETTING_UP, () -> first.http().createBucket(bucket));
        }
        for (MediaObject object : corpus.objects()) {
            Reply reply = clients.put(first, object.name(), Folders.readBytes(object.file()), Request.ALWAYS);
            if (!(reply instanceof Reply.Saved)) {
                throw new CommandException("cannot upload " + object.name() + ": " + reply);
            }
            keys.used().add(object.name());
        }
        if (traffic == Traffic.OUTAGE) {
            retries = RetryPolicy.BACKING_OFF;
            administration = new AdminWorkload(clients, this::newId, keys.bucket());
        }
        if (traffic == Traffic.JOBS) {
            jobs = new JobWorkload(clients, keys.bucket());
        }
        if (traffic == Traffic.TRIGGERS) {
            tallies = new TriggerWorkload(clients, keys.bucket());
        }
    }

    /** Sends so many clients a second on average until {@code over}, and returns once the last has left. */
    public void run(Traffic traffic, double perSecond, BooleanSupplier over) {
        var random = new SplittableRandom(seed);
        var room = new Semaphore(MOST_CLIENTS);
        double calmRate = perSecond * BURST_EVERY / (BURST_EVERY - 1 + BURST_SIZE);
        DoubleUnaryOperator rate = second ->
                new SplittableRandom(seed + (long) second).nextInt(BURST_EVERY) == 0 ? BURST_SIZE * calmRate : calmRate;
        Iterator<Duration> arrivals = Arrivals.poisson(rate, random).iterator();
        long start = System.nanoTime();
        for (int number = 0; !over.getAsBoolean(); number++) {
            Duration after = arrivals.next();
            LoadGenerator.waitUntil(start, after);
            Keys current = keys.ofGeneration((int) after.dividedBy(GENERATION));
            keys = current;
            String name = tag + "-" + number;
            SplittableRandom own = random.split();
            generator.tryBegin(room, () -> {
                switch (traffic) {
                    case MIXED -> runErrand(name, current, own);
                    case THRONGS -> new CrowdWorkload(clients, shipped, this::newId, name, current, own).run();
                    case HOT_KEY -> pileOn(name, current, own);
                    case TRANSFERS -> transfer(name, current, own);
                    case ROUTED -> route(name, current, own);
                    case OUTAGE -> administer(name, current, own);
                    case TRIGGERS -> trigger(name, current, own);
                    case JOBS -> startJob(name, current, own);
                    case WORKFLOWS -> startWorkflow(name, current, own);
                    case RACES -> race(name, current, own);
                    case ACCOUNTS -> keepAccounts(name, current, own);
                    case VIRAL -> new ViralWorkload(clients, this::newId, name, current, own).run();
                }
            });
        }
        generator.close();
    }

    /**
     * Starts two invocations that append to a new log, and returns its key as soon as it is visible. The quick one has then only just
     * committed, and the other is still running with its own write to the log uncommitted.
     */
    public String awaitAWrite() {
        int number = aims.incrementAndGet();
        var random = new SplittableRandom(seed - number);
        String slow = tag + "-aim" + number;
        String quick = slow + "-quick";
        String log = keys.ownLog(slow);
        Target gateway = clients.any(random);
        for (Script script : List.of(
                new Scripts(slow, keys, random).lingerAfterAppendingTo(log),
                new Scripts(quick, keys, random).appendingAlsoTo(log))) {
            PlannedInvocation order = PlannedInvocation.ofProbe(newId(script.author()), script);
            var invoker = new Invoker(clients, random.split());
            generator.begin(() -> invoker.follow(order, clients.invoke(gateway, order, false)));
        }
        Deadline deadline = Deadline.after(AIMING);
        while (!(clients.get(gateway.withTimeout(AIMING), log).reply() instanceof Reply.Found)) {
            if (!deadline.pause(AIMING_PAUSE)) {
                break;
            }
        }
        hotKey = log;
        return log;
    }

    /** A key that no client has written. The audit reads it. */
    public String unusedKey() {
        return keys.own(tag + "-aim" + aims.incrementAndGet());
    }

    /** Sends one write of a new value to any node, and says whether that was acknowledged. */
    public boolean tryToSave(String key) {
        var random = ThreadLocalRandom.current();
        byte[] value = drawValue(tag + "-aim" + aims.incrementAndGet(), random);
        return clients.put(clients.any(random), key, value, Request.ALWAYS) instanceof Reply.Saved;
    }

    /** Returns once some node has given the object or denied that there is one, or else after {@code patience}. */
    public void readUntilAnswered(String key, Duration patience) {
        Deadline deadline = Deadline.after(patience);
        while (deadline.pause(REREADING_PAUSE)) {
            Target node = clients.any(ThreadLocalRandom.current()).withTimeout(AIMING);
            Reply reply = clients.get(node, key).reply();
            if (reply instanceof Reply.Found || (reply instanceof Reply.Problem problem && problem.status() == 404)) {
                return;
            }
        }
    }

    /** Starts so many invocations, each of which carries tens or hundreds of MiB from a read to a write. */
    public void sendLargeHeaps(int count) {
        for (int i = 0; i < count; i++) {
            int number = largeHeaps.size();
            var random = new SplittableRandom(~seed - number);
            String id = newId(tag + "-heap" + number);
            PlannedInvocation order = PlannedInvocation.ofProbe(id, new Scripts(id, keys, random).withALargeHeap());
            var done = new CompletableFuture<Void>();
            largeHeaps.add(done);
            generator.begin(() -> {
                try {
                    new Invoker(clients, random, RetryPolicy.BACKING_OFF).await(clients.any(random), order);
                } finally {
                    done.complete(null);
                }
            });
        }
    }

    /** Returns once the clients of {@link #sendLargeHeaps} have their outcomes, or have given up. */
    public void awaitLargeHeaps() {
        largeHeaps.forEach(CompletableFuture::join);
    }

    /** Asks once for each invocation that was last seen pending, and returns how many of those have still not ended. */
    public long lookUpUnfinished() {
        Function<String, Reply> lookUp =
                id -> clients.find(clients.any(ThreadLocalRandom.current()).withTimeout(AIMING), id);
        return Parallel.map(clients.unfinished(), LOOK_UPS_AT_ONCE, lookUp).stream()
                .filter(reply -> !(reply instanceof Reply.Standing standing && standing.ended()))
                .count();
    }

    /** Asks for every invocation and reads every object, and returns when it did. The faults must be over. */
    public Span audit() {
        var prefixes = new ArrayList<String>();
        for (int generation = 0; generation <= keys.generation(); generation++) {
            prefixes.add(keys.ofGeneration(generation).prefix());
        }
        Span audited = new FinalAudit(clients, shipped::inspect).of(ids, keys.used(), prefixes);
        Optional.ofNullable(tallies).ifPresent(kept -> kept.audit(keys.used()));
        Optional.ofNullable(jobs).ifPresent(JobWorkload::audit);
        workflows.audit();
        return new Span(audited.start(), Span.now());
    }

    private void runErrand(String name, Keys keys, RandomGenerator random) {
        var invoker = new Invoker(clients, random, retries);
        int percentile = random.nextInt(100);
        if (percentile < 32) {
            invoker.send(probe(newId(name), name, keys, random));
        } else if (percentile < 35) {
            invoker.race(probe(newId(name), name, keys, random), probe(name, name + "+rival", keys, random));
        } else if (percentile < 47) {
            invoker.send(shipped.append(newId(name), keys.log(random), random));
        } else if (percentile < 51) {
            invoker.send(shipped.sample(newId(name), keys, random));
        } else if (percentile < 54) {
            invoker.send(shipped.media(newId(name), keys, random));
        } else if (percentile < 66) {
            writeThenRead(name, random.nextBoolean() ? keys.register(random) : keys.own(name), random);
        } else if (percentile < 74) {
            swap(name, random.nextBoolean() ? keys.register(random) : keys.slot(random), random);
        } else if (percentile < 76) {
            clients.delete(clients.any(random), keys.slot(random));
        } else if (percentile < 77) {
            clients.list(clients.any(random), keys.recent(random).prefix());
        } else if (percentile < 78) {
            crowd(name, keys.register(random), random);
        } else {
            clients.get(clients.any(random), keys.recent(random).any(random));
        }
    }

    private void pileOn(String name, Keys keys, RandomGenerator random) {
        if (random.nextBoolean()) {
            runErrand(name, keys, random);
        } else {
            PlannedInvocation order =
                    PlannedInvocation.ofProbe(newId(name), new Scripts(name, keys, random).derivingFrom(hotKey));
            new Invoker(clients, random).await(clients.any(random), order);
        }
    }

    private void transfer(String name, Keys keys, SplittableRandom random) {
        var transfers = new TransferWorkload(clients, name, keys, random);
        switch (random.nextInt(100)) {
            case 0, 1, 2 -> transfers.shareAFile();
            case 3 -> transfers.revokeAKey();
            default -> runErrand(name, keys, random);
        }
    }

    private void route(String name, Keys keys, SplittableRandom random) {
        if (random.nextBoolean()) {
            new RoutedCall(clients, shipped, this::newId, retries, name, keys, random).run();
        } else {
            new CrowdWorkload(clients, shipped, this::newId, name, keys, random).run();
        }
    }

    private void trigger(String name, Keys keys, SplittableRandom random) {
        int percentile = random.nextInt(100);
        if (percentile < 1) {
            Objects.requireNonNull(tallies).watchAndWrite(name, keys, random);
        } else if (percentile < 20) {
            new RoutedCall(clients, shipped, this::newId, retries, name, keys, random).run();
        } else {
            transfer(name, keys, random);
        }
        if (percentile >= 90) {
            Objects.requireNonNull(tallies).writeAndFollow(name + "-timed", keys, random);
        } else if (percentile >= 85) {
            Objects.requireNonNull(tallies).writeAndDelete(name + "-deleted", keys, random);
        }
    }

    private void startJob(String name, Keys keys, SplittableRandom random) {
        if (random.nextInt(100) < 3) {
            Objects.requireNonNull(jobs).run("job-" + name, keys, random);
        } else {
            runErrand(name, keys, random);
        }
    }

    private void startWorkflow(String name, Keys keys, SplittableRandom random) {
        if (random.nextInt(100) < 10) {
            workflows.run("workflow-" + name, random);
        } else {
            runErrand(name, keys, random);
        }
    }

    private void race(String name, Keys keys, SplittableRandom random) {
        var races = new RaceWorkload(clients, this::newId, name, keys, random);
        int permille = random.nextInt(1000);
        if (permille < 4) {
            races.deleteABucketUnderWriters();
        } else if (permille < 14) {
            races.contendForALock();
        } else if (permille < 44) {
            races.endAnUploadSeveralTimes();
        } else {
            runErrand(name, keys, random);
        }
    }

    private void keepAccounts(String name, Keys keys, SplittableRandom random) {
        var accounts = new AccountWorkload(clients, this::newId, name, keys, random);
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> accounts.transfer();
            case 3 -> accounts.sumUnderTheLock();
            default -> runErrand(name, keys, random);
        }
    }

    private void administer(String name, Keys keys, SplittableRandom random) {
        AdminWorkload owner = Objects.requireNonNull(administration);
        int permille = random.nextInt(1000);
        if (permille < 1) {
            owner.redeploy(name, keys, random);
        } else if (permille < 4) {
            owner.rotateAKey(keys, random);
        } else if (permille < 100) {
            owner.readAsATenant(keys, random);
        } else if (permille < 250) {
            new RoutedCall(clients, shipped, this::newId, retries, name, keys, random).run();
        } else {
            runErrand(name, keys, random);
        }
    }

    /** The read follows the acknowledgement at once, through another node, by a client or by a function. */
    private void writeThenRead(String name, String key, RandomGenerator random) {
        clients.put(clients.any(random), key, drawValue(name, random), Request.ALWAYS);
        if (random.nextBoolean()) {
            clients.get(clients.any(random), key);
        } else {
            new Invoker(clients, random, retries).send(PlannedInvocation.ofProbe(newId(name), Scripts.reading(key)));
        }
    }

    /** Identical requests through one node, which must not give the last one the work that it did for the others. */
    private void crowd(String name, String key, RandomGenerator random) {
        Target gateway = clients.any(random);
        for (int member = 1; member <= CROWD; member++) {
            if (member == CROWD) {
                clients.put(clients.any(random), key, drawValue(name, random), Request.ALWAYS);
            }
            PlannedInvocation order = PlannedInvocation.ofProbe(newId(name + "-" + member), Scripts.studying(key));
            new Invoker(clients, random, retries).follow(order, clients.invoke(gateway, order, false));
        }
    }

    private void swap(String name, String key, RandomGenerator random) {
        Fetched old = clients.get(clients.any(random), key);
        byte[] value = drawValue(name, random);
        clients.replace(clients.any(random), key, value, old);
    }

    private String newId(String name) {
        ids.add(name);
        return name;
    }

    private static PlannedInvocation probe(String id, String author, Keys keys, RandomGenerator random) {
        return PlannedInvocation.ofProbe(id, new Scripts(author, keys, random).draw());
    }

    private static byte[] drawValue(String author, RandomGenerator random) {
        return Value.of(author, 0, Scripts.drawSize(random)).bytes();
    }
}
