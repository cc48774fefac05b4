package dev.driftwood.cli.client;

import picocli.CommandLine.ITypeConverter;

/** JSON on the command line often comes from a file, which an editor may have begun with a byte order mark. */
public final class JsonArgument implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
        return text.replaceFirst("^\uFEFF", "");
    }
}
