package dev.driftwood.cli.bench;

import picocli.CommandLine.Command;

@Command(
        name = "bench",
        header = "Run a benchmark.",
        description = "Each checks every answer, and exits non-zero on a wrong one.",
        synopsisSubcommandLabel = "SCENARIO",
        commandListHeading = "Scenarios:%n",
        subcommands = {
            CallsBenchCommand.class,
            CaptureBenchCommand.class,
            CodecsBenchCommand.class,
            FramesBenchCommand.class,
            JobsBenchCommand.class,
            MediaBenchCommand.class,
            PeersBenchCommand.class,
            PicturesBenchCommand.class,
            PlacementBenchCommand.class,
            ViralBenchCommand.class,
            ParkedBenchCommand.class,
            OverloadBenchCommand.class,
            SoakBenchCommand.class,
            StoreBenchCommand.class,
            AgeBenchCommand.class,
            ShardsBenchCommand.class,
            ScaleBenchCommand.class,
            ShareBenchCommand.class,
            PlotCommand.class
        })
public final class BenchCommand {}
