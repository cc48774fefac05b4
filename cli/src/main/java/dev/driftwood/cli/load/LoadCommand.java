package dev.driftwood.cli.load;

import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.scale.Album;
import dev.driftwood.lab.scale.Load;
import dev.driftwood.lab.scale.Part;
import dev.driftwood.lab.scale.Results;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        header = "Put a running cluster under load, from one machine or several.",
        description = "It writes to the bucket 'load', and needs the shipped functions. See docs/capacity.md.",
        subcommands = {
            LoadCommand.Photos.class,
            LoadCommand.Time.class,
            LoadCommand.Stock.class,
            LoadCommand.Run.class,
            LoadCommand.Merge.class
        },
        footer = {
            "",
            "Example, on the first of two machines:",
            "  ./driftwood load stock cluster.json --part 0/2",
            "  ./driftwood load run cluster.json part0 --part 0/2 --start 1800000000 --steps 500x60,1000x60",
            "  ./driftwood load merge whole part0 part1"
        })
public final class LoadCommand {
    enum MixName {
        THUMBNAILS,
        REFERENCE,
        PHONES,
        REAL
    }

    /** The cluster, and which of the clients this one is. */
    static final class Target {
        @Parameters(
                index = "0",
                paramLabel = "CLUSTER.json",
                description = "The token, and each node's name, role, rack and url.")
        Path file;

        @Option(names = "--part", paramLabel = "I/N", description = "This is client I of N, from 0. Default: 0/1.")
        Part part = Part.WHOLE;

        ClusterFile cluster() {
            return Json.read(file, ClusterFile.class);
        }
    }

    @Command(name = "album", header = "Make media, and the outputs to check against. Needs a checkout.")
    static final class Photos implements Runnable {
        @Parameters(paramLabel = "DIR", description = "Where they go.")
        Path dir;

        @Option(
                names = "--photos",
                paramLabel = "N",
                description = "Objects, of which a fifth are clips and sounds. Default: 40.")
        int photos = 40;

        @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
        long seed = System.nanoTime();

        @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}. Default: thumbnails.")
        MixName mix = MixName.THUMBNAILS;

        @Option(
                names = "--checkout",
                paramLabel = "DIR",
                description = "Take the outputs of that built checkout's functions.")
        Optional<Path> checkout = Optional.empty();

        @Option(names = "--intermediates", description = "Take the outputs of nodes that have that setting on.")
        boolean hasIntermediates;

        @Override
        public void run() {
            MixSpec traffic = switch (mix) {
                case THUMBNAILS -> MixSpec.REFERENCE.withWeights(1, 0, 0, 0);
                case REFERENCE -> MixSpec.REFERENCE;
                case PHONES -> MixSpec.PHONES;
                case REAL -> MixSpec.REAL;
            };
            var objects = new CorpusSpec(
                    seed, photos, CorpusSpec.REFERENCE_MEDIAN_BYTES, CorpusSpec.REFERENCE_SIGMA, traffic.profile());
            Path built = checkout.map(Path::toAbsolutePath).orElseGet(Checkout::root);
            Album.make(dir, objects, traffic, built, hasIntermediates);
        }
    }

    @Command(name = "time", header = "Time an album's jobs natively here, and print a request's mean CPU in ms.")
    static final class Time implements Runnable {
        @Parameters(paramLabel = "DIR", description = "The album. It keeps the times, which decide what is on time.")
        Path dir;

        @Option(names = "--checkout", paramLabel = "DIR", description = "A folder that has the album's build/native.")
        Optional<Path> checkout = Optional.empty();

        @Override
        public void run() {
            Duration mean = Album.time(dir, checkout.map(Path::toAbsolutePath).orElseGet(Checkout::root));
            System.out.println((double) mean.toNanos() / 1e6);
        }
    }

    @Command(name = "stock", header = "Upload this part's share of the objects that a load reads.")
    static final class Stock implements Runnable {
        @Mixin
        Target target;

        @Mixin
        CatalogueOptions catalogue;

        @Option(names = "--at-once", paramLabel = "N", description = "Uploads in flight. Default: 16.")
        int atOnce = 16;

        @Override
        public void run() {
            ClusterFile cluster = target.cluster();
            catalogue.forNodes(cluster.nodes().size()).stock(cluster.clients(), target.part, atOnce);
        }
    }

    @Command(name = "run", header = "Send this part's share of the load. Exits with 1 on any wrong answer.")
    static final class Run implements Callable<Integer> {
        @Mixin
        Target target;

        @Parameters(index = "1", paramLabel = "DIR", description = "For its results and its history.")
        Path dir;

        @Mixin
        CatalogueOptions catalogue;

        @Mixin
        TrafficOptions traffic;

        @Option(
                names = "--start",
                paramLabel = "SECOND",
                description = "Since 1970, and the same for every part. Default: now.")
        @Nullable
        Long start;

        @Override
        public Integer call() {
            ClusterFile cluster = target.cluster();
            var plan = new Load.Plan(
                    catalogue.forNodes(cluster.nodes().size()),
                    traffic.traffic(),
                    start == null ? Instant.now().plusSeconds(1) : Instant.ofEpochSecond(start),
                    target.part);
            return announce(new Load(cluster, plan, System.out::println).run(dir));
        }
    }

    @Command(name = "merge", header = "Add up the parts' results, and join their histories for 'chaos check'.")
    static final class Merge implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "DIR", description = "A new folder for the whole.")
        Path dir;

        @Parameters(index = "1..*", arity = "1..*", paramLabel = "PART", description = "Each part's folder.")
        List<Path> parts = List.of();

        @Override
        public Integer call() {
            Results results = Results.merge(parts, dir);
            System.out.print(results.table());
            return announce(results);
        }
    }

    private static int announce(Results results) {
        System.out.print(results.checks());
        return results.wrong() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
