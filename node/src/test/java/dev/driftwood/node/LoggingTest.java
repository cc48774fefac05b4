package dev.driftwood.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LoggingTest {
    @Test
    void aLogThatCannotBeOpenedIsNoErrorSinceItIsMended() {
        assertThat(loggedWhenItFailsToStart("s0-RaftServerProxy")).isEmpty();
    }

    @Test
    void anyOtherFailureInRatisIs() {
        assertThat(loggedWhenItFailsToStart("s0-LogAppender")).contains(" ERROR ");
    }

    private static String loggedWhenItFailsToStart(String part) {
        new Logging().configure((LoggerContext) LoggerFactory.getILoggerFactory());
        var logged = new ByteArrayOutputStream();
        PrintStream usual = System.err;
        System.setErr(new PrintStream(logged, true, UTF_8));
        try {
            var life = new LifeCycle(part);
            life.transition(LifeCycle.State.STARTING);
            life.transition(LifeCycle.State.EXCEPTION);
        } finally {
            System.setErr(usual);
        }
        return logged.toString(UTF_8);
    }
}
