package dev.driftwood.lab.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.FormatMethod;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;

/** Draws a {@link Plot} as SVG. The first series is the subject, and is drawn heavier and on top. */
public final class Chart {
    private static final int WIDTH = 720;
    private static final int HEIGHT = 380;
    private static final int LEFT = 60;
    private static final int RIGHT = WIDTH - 140;
    private static final int TOP = 50;
    private static final int BOTTOM = HEIGHT - 56;
    private static final int MOST_LABELS = 12;
    private static final int MOST_TICKS = 6;
    private static final List<String> COLOURS = List.of("#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00");

    private final Plot plot;
    private final double[] ticks;
    private final StringBuilder svg = new StringBuilder();

    private Chart(Plot plot) {
        this.plot = plot;
        DoubleSummaryStatistics range = plot.series().stream()
                .flatMap(series -> series.values().stream())
                .mapToDouble(Double::doubleValue)
                .filter(value -> Double.isFinite(value) && value > 0)
                .summaryStatistics();
        double low = range.getCount() == 0 ? 1 : range.getMin();
        double high = range.getCount() == 0 ? 1 : range.getMax();
        this.ticks = plot.logarithmic() ? powersAround(low, high) : stepsUpTo(high);
    }

    public static Path draw(Plot plot, Path folder) {
        Path file = folder.resolve(plot.name() + ".svg");
        Folders.write(file, new Chart(plot).render().getBytes(UTF_8));
        return file;
    }

    private String render() {
        add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
                WIDTH, HEIGHT);
        add("<rect width='100%%' height='100%%' fill='white'/>");
        add("<text x='%d' y='26' font-size='15' font-weight='bold'>%s</text>", LEFT, escape(plot.title()));
        for (double tick : ticks) {
            add("<path d='M%d %.1fH%d' stroke='#e2e2e2'/>", LEFT, y(tick), RIGHT);
            add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, y(tick) + 4, Plot.number(tick));
        }
        for (int i = 0;
                i < plot.points().size();
                i += Math.ceilDiv(plot.points().size(), MOST_LABELS)) {
            add(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                    x(i), BOTTOM + 20, escape(plot.points().get(i)));
        }
        add(
                "<text x='%d' y='%d' text-anchor='middle' fill='#555'>%s</text>",
                (LEFT + RIGHT) / 2, HEIGHT - 12, escape(plot.across()));
        for (int i = plot.series().size() - 1; i >= 0; i--) {
            line(i);
        }
        return svg.append("</svg>\n").toString();
    }

    private void line(int index) {
        Plot.Series series = plot.series().get(index);
        add(
                "<g stroke='%s' stroke-width='%s' fill='none'>",
                COLOURS.get(index % COLOURS.size()), index == 0 ? "3" : "1.6");
        var path = new StringBuilder();
        for (int i = 0; i < series.values().size(); i++) {
            double value = series.values().get(i);
            if (isDrawable(value)) {
                boolean joined = i > 0 && isDrawable(series.values().get(i - 1));
                path.append(String.format(Locale.ROOT, "%s%.1f %.1f", joined ? "L" : "M", x(i), y(value)));
                if (plot.fitsATable()) {
                    add("<circle cx='%.1f' cy='%.1f' r='2.5'/>", x(i), y(value));
                }
            }
        }
        int legend = TOP + 10 + 22 * index;
        add("<path d='%sM%d %dh22'/></g>", path, RIGHT + 16, legend);
        add("<text x='%d' y='%d'>%s</text>", RIGHT + 44, legend + 4, escape(series.name()));
    }

    private boolean isDrawable(double value) {
        return Double.isFinite(value) && (value > 0 || !plot.logarithmic());
    }

    private double x(int point) {
        return LEFT + (point + 0.5) * (RIGHT - LEFT) / plot.points().size();
    }

    private double y(double value) {
        double top = ticks[ticks.length - 1];
        double share = plot.logarithmic() ? Math.log(value / ticks[0]) / Math.log(top / ticks[0]) : value / top;
        return BOTTOM - share * (BOTTOM - TOP);
    }

    @FormatMethod
    private void add(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    private static double[] powersAround(double low, double high) {
        return DoubleStream.iterate(
                        Math.pow(10, Math.floor(Math.log10(low))), tick -> tick <= high * 10, tick -> tick * 10)
                .toArray();
    }

    private static double[] stepsUpTo(double high) {
        double power = Math.pow(10, Math.floor(Math.log10(high / MOST_TICKS)));
        double step = DoubleStream.of(1, 2, 5, 10)
                .map(factor -> factor * power)
                .filter(candidate -> candidate * MOST_TICKS >= high)
                .findFirst()
                .orElse(high);
        return DoubleStream.iterate(0, tick -> tick < high + step, tick -> tick + step)
                .toArray();
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
