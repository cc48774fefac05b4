package dev.driftwood.cli;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Refuses a command line with an option that would have no effect. Commands share groups of options, so the parser alone
 * accepts some that a command has no use for, or that another option overrides.
 */
final class IneffectiveOptions {
    /** @param options are refused wherever the condition holds */
    private record Rule(Predicate<ParseResult> condition, String reason, List<String> options) {}

    private static final List<Rule> RULES = List.of(
            besides("--url", "--dir", "--unshaped", "--uncapped", "--cache-percent"),
            besides("--uplink", "--unshaped"),
            besides("--memory", "--uncapped"),
            besides("--album", "--seed"),
            besidesSetting("placement", "--placement"),
            besidesSetting("engine", "--engine"),
            besidesSetting("reuse", "--reuse"),
            besidesSetting("store.cache", "--cache-percent"),
            new Rule(given -> !given.hasMatchedOption("--url"), "without --url", List.of("--cluster-cores")),
            new Rule(
                    given -> isCommand(given, "certs")
                            && given.matchedPositionals().isEmpty(),
                    "without a node to certify",
                    List.of("--days")),
            in("chaos grow", "--minutes"),
            in("bench peers", "--probes", "--probe"),
            in("bench parked", "--probes", "--probe", "--measure"),
            in("bench placement", "--placement"),
            in("bench viral", "--reuse"));

    private IneffectiveOptions() {}

    static void refuseIn(ParseResult given) {
        ParseResult subcommand = given.subcommand();
        for (OptionSpec option : given.matchedOptions()) {
            if (option.usageHelp() || option.versionHelp()) {
                continue;
            }
            Optional<String> reason = subcommand != null
                    ? Optional.of("before '" + subcommand.commandSpec().name() + "'")
                    : RULES.stream()
                            .filter(rule -> rule.options().contains(option.longestName())
                                    && rule.condition().test(given))
                            .map(Rule::reason)
                            .findFirst();
            if (reason.isPresent()) {
                // A command with subcommands answers a mistake with its whole usage, which would hide this message.
                ParseResult blamed = subcommand != null ? subcommand : given;
                throw new ParameterException(
                        blamed.commandSpec().commandLine(), option.longestName() + " has no effect " + reason.get());
            }
        }
        if (subcommand != null) {
            refuseIn(subcommand);
        }
    }

    private static Rule besides(String winner, String... options) {
        return new Rule(given -> given.hasMatchedOption(winner), "together with " + winner, List.of(options));
    }

    private static Rule besidesSetting(String setting, String option) {
        return new Rule(
                given -> given.<Map<String, String>>matchedOptionValue("--set", Map.of())
                        .containsKey(setting),
                "together with --set " + setting,
                List.of(option));
    }

    private static Rule in(String command, String... options) {
        return new Rule(given -> isCommand(given, command), "in " + command, List.of(options));
    }

    private static boolean isCommand(ParseResult given, String command) {
        return given.commandSpec().qualifiedName().equals("driftwood " + command);
    }
}
