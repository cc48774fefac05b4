package dev.driftwood.cli;

import dev.driftwood.base.Release;
import dev.driftwood.cli.author.BuildCommand;
import dev.driftwood.cli.author.RunCommand;
import dev.driftwood.cli.backup.BackupCommand;
import dev.driftwood.cli.backup.RestoreCommand;
import dev.driftwood.cli.backup.UndeleteCommand;
import dev.driftwood.cli.bench.BenchCommand;
import dev.driftwood.cli.chaos.ChaosCommand;
import dev.driftwood.cli.client.DeployCommand;
import dev.driftwood.cli.client.DrainCommand;
import dev.driftwood.cli.client.FunctionsCommand;
import dev.driftwood.cli.client.GetCommand;
import dev.driftwood.cli.client.InitCommand;
import dev.driftwood.cli.client.InvocationCommand;
import dev.driftwood.cli.client.InvocationsCommand;
import dev.driftwood.cli.client.InvokeCommand;
import dev.driftwood.cli.client.JobCommand;
import dev.driftwood.cli.client.KeyCommand;
import dev.driftwood.cli.client.NoticeCommand;
import dev.driftwood.cli.client.OriginCommand;
import dev.driftwood.cli.client.PresetCommand;
import dev.driftwood.cli.client.PutCommand;
import dev.driftwood.cli.client.ReviveCommand;
import dev.driftwood.cli.client.RollbackCommand;
import dev.driftwood.cli.client.SecretCommand;
import dev.driftwood.cli.client.StatusCommand;
import dev.driftwood.cli.client.TriggerCommand;
import dev.driftwood.cli.client.TrustCommand;
import dev.driftwood.cli.client.UndeployCommand;
import dev.driftwood.cli.client.UpgradeCommand;
import dev.driftwood.cli.client.UrlCommand;
import dev.driftwood.cli.client.VersionsCommand;
import dev.driftwood.cli.client.WorkflowCommand;
import dev.driftwood.cli.cluster.DownCommand;
import dev.driftwood.cli.cluster.LabCommand;
import dev.driftwood.cli.cluster.UpCommand;
import dev.driftwood.cli.load.LoadCommand;
import dev.driftwood.cli.node.CertsCommand;
import dev.driftwood.cli.node.NodeCommand;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.lab.scale.Part;
import dev.driftwood.lab.scale.Step;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code driftwood} command. It exits with 0 on success, 1 on failure, and 2 if the command line is wrong. */
@Command(
        name = "driftwood",
        description = "A serverless runtime that ships a function's continuation to its data.",
        versionProvider = Driftwood.Version.class,
        subcommands = {
            DemoCommand.class,
            SiteCommand.class,
            UpCommand.class,
            DownCommand.class,
            NodeCommand.class,
            InitCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            UpgradeCommand.class,
            TrustCommand.class,
            ReviveCommand.class,
            PutCommand.class,
            GetCommand.class,
            UndeleteCommand.class,
            OriginCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            BuildCommand.class,
            RunCommand.class,
            DeployCommand.class,
            VersionsCommand.class,
            RollbackCommand.class,
            UndeployCommand.class,
            FunctionsCommand.class,
            InvokeCommand.class,
            InvocationCommand.class,
            InvocationsCommand.class,
            WorkflowCommand.class,
            CertsCommand.class,
            UrlCommand.class,
            PresetCommand.class,
            TriggerCommand.class,
            JobCommand.class,
            NoticeCommand.class,
            KeyCommand.class,
            SecretCommand.class,
            LabCommand.class,
            LoadCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            CommandLine.HelpCommand.class
        },
        footer = {
            "",
            "For contributors: ./driftwood test, and ./driftwood check. See CONTRIBUTING.md.",
            "",
            "Examples:",
            "  ./driftwood demo",
            "  ./driftwood up && ./driftwood put photos/cat.jpg cat.jpg",
            "  ./driftwood invoke --help"
        })
public final class Driftwood {
    private static final int HELP_WIDTH = 100;

    /** What Java puts in place of any bytes that it cannot decode, so that different names become one. */
    private static final String UNDECODABLE = "\uFFFD";

    @Option(names = "--version", versionHelp = true, description = "Show the release.")
    boolean version;

    /** From the jar's manifest. */
    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"driftwood " + Release.NAME};
        }
    }

    /** Reading the other commands' options would add a second to the start of a node. */
    @Command(name = "driftwood", subcommands = NodeCommand.class)
    static final class NodeAlone {}

    private Driftwood() {}

    public static void main(String[] args) {
        if (Arrays.stream(args).anyMatch(argument -> argument.contains(UNDECODABLE)) && !wasGivenAsText()) {
            System.err.println(
                    "driftwood: an argument is not text in this locale. Give it in UTF-8, with LC_ALL=C.UTF-8");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        int status = commandLine(startsANode(args) ? new NodeAlone() : new Driftwood())
                .execute(args);
        if (status == CommandLine.ExitCode.OK && System.out.checkError()) {
            System.err.println("driftwood: cannot write to standard output");
            status = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(status);
    }

    /** Only the bytes tell a name that really has that character from one that could not be decoded. */
    private static boolean wasGivenAsText() {
        try {
            var bytes = ByteBuffer.wrap(Files.readAllBytes(Path.of("/proc/self/cmdline")));
            Charset.forName(System.getProperty("native.encoding")).newDecoder().decode(bytes);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean startsANode(String[] args) {
        return args.length > 0 && args[0].equals("node");
    }

    static CommandLine commandLine() {
        return commandLine(new Driftwood());
    }

    private static CommandLine commandLine(Object root) {
        return withHelp(new CommandLine(root))
                .registerConverter(ByteSize.class, converter(ByteSize::parse))
                .registerConverter(LinkRate.class, converter(LinkRate::parse))
                .registerConverter(Cores.class, converter(Cores::parse))
                .registerConverter(Part.class, converter(Part::parse))
                .registerConverter(Step.class, converter(Step::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_WIDTH)
                .setExecutionStrategy(given -> {
                    IneffectiveOptions.refuseIn(given);
                    return new CommandLine.RunLast().execute(given);
                })
                .setParameterExceptionHandler((e, _) -> explainUsage(e))
                .setExecutionExceptionHandler(Driftwood::explainFailure);
    }

    private static CommandLine withHelp(CommandLine command) {
        if (command.getCommandSpec().findOption("help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Show this help.")
                            .build());
        }
        command.getSubcommands().values().forEach(Driftwood::withHelp);
        return command;
    }

    private static <T> ITypeConverter<T> converter(Function<String, T> parse) {
        return text -> {
            try {
                return parse.apply(text);
            } catch (CommandException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    private static int explainUsage(ParameterException e) {
        CommandLine command = e.getCommandLine();
        if (!command.getSubcommands().isEmpty() && !(e instanceof UnmatchedArgumentException)) {
            command.usage(command.getErr());
            return CommandLine.ExitCode.USAGE;
        }
        command.getErr().println("driftwood: " + e.getMessage());
        UnmatchedArgumentException.printSuggestions(e, command.getErr());
        command.getErr().println("See ./" + command.getCommandSpec().qualifiedName() + " --help");
        return CommandLine.ExitCode.USAGE;
    }

    /** These two are worded for people. Anything else is a bug, and gets its stack trace. */
    private static int explainFailure(Exception e, CommandLine command, ParseResult parsed) throws Exception {
        if (!(e instanceof CommandException || e instanceof RequestException)) {
            throw e;
        }
        command.getErr().println("driftwood: " + e.getMessage());
        return CommandLine.ExitCode.SOFTWARE;
    }
}
