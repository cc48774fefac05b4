package dev.driftwood.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import dev.driftwood.invocation.tracing.PhaseTimes;
import org.slf4j.LoggerFactory;

/**
 * One line for each event, on standard error, which whatever supervises the process keeps. Logback finds this as a
 * service, which spares each start the parsing of an XML file. Libraries log only their warnings.
 */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}%replace( [%X{invocation}]){' \\[\\]',''}: %msg%n";

    /** It warns of every heartbeat that an absent peer misses. */
    private static final String RATIS = "org.apache.ratis";

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        var text = new PatternLayoutEncoder();
        text.setPattern(PATTERN);
        writeWith(text, context);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        context.getLogger(RATIS).setLevel(Level.ERROR);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** From now on each line is a JSON object. An invocation's id is its {@code mdc.invocation}. */
    static void useJson() {
        var json = new JsonEncoder();
        json.setWithFormattedMessage(true);
        json.setWithMessage(false);
        json.setWithArguments(false);
        json.setWithContext(false);
        json.setWithSequenceNumber(false);
        json.setWithNanoseconds(false);
        writeWith(json, (LoggerContext) LoggerFactory.getILoggerFactory());
    }

    private static void writeWith(Encoder<ILoggingEvent> encoder, LoggerContext context) {
        encoder.setContext(context);
        encoder.start();
        var appender = new ConsoleAppender<ILoggingEvent>();
        appender.setContext(context);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.addFilter(new Filter<>() {
            @Override
            public FilterReply decide(ILoggingEvent event) {
                return isEchoOfAFailedOpening(event) ? FilterReply.DENY : FilterReply.NEUTRAL;
            }
        });
        appender.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
    }

    /** Ratis says this, without a cause, before it throws. Whoever opens the replica reports the cause, and mends a damaged log. */
    private static boolean isEchoOfAFailedOpening(ILoggingEvent event) {
        return event.getLoggerName().startsWith(RATIS)
                && event.getFormattedMessage().endsWith("-RaftServerProxy has failed (STARTING -> EXCEPTION)");
    }

    static void showPhases() {
        ((Logger) LoggerFactory.getLogger(PhaseTimes.class)).setLevel(Level.DEBUG);
    }

    /** Sets how much Driftwood's own code says. At {@code trace}, libraries say more too. */
    static void setLevel(org.slf4j.event.Level level) {
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.getLogger("dev.driftwood").setLevel(Level.convertAnSLF4JLevel(level));
        if (level == org.slf4j.event.Level.TRACE) {
            context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
            context.getLogger(RATIS).setLevel(Level.INFO);
        }
    }
}
