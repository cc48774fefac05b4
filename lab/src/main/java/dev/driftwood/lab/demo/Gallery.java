package dev.driftwood.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The demo's page: each result beside a drawing of its journey, with a column for each node and time going down. */
record Gallery(List<LabNode> nodes, List<Journey> journeys, String survival) {
    private static final int COLUMN = 52;
    private static final int ROW = 34;
    private static final int CAPTION_WIDTH = 230;

    Path writeTo(Path folder) {
        try (var template = requireNonNull(Gallery.class.getResourceAsStream("gallery.html"))) {
            String page = new String(template.readAllBytes(), UTF_8)
                    .replace("{{journeys}}", journeys.stream().map(this::card).collect(joining()))
                    .replace("{{survival}}", survival);
            Path file = folder.resolve("index.html");
            Folders.write(file, page.getBytes(UTF_8));
            return file;
        } catch (IOException e) {
            throw new CommandException("cannot read the page's template", e);
        }
    }

    private String card(Journey journey) {
        return """
                <section>
                  <h2>%s <small>of <a href="%s">%s</a></small></h2>
                  <p>It opened %s of media, and travelled as %s. %d ms.</p>
                  <div class="result">%s</div>
                  %s
                </section>
                """.formatted(
                        journey.function(),
                        journey.source(),
                        journey.source(),
                        Journey.size(journey.sourceBytes()),
                        Journey.size(journey.shippedBytes()),
                        journey.took().toMillis(),
                        result(journey),
                        drawing(journey));
    }

    private static String result(Journey journey) {
        return switch (journey.function()) {
            case "transcode" -> "<audio controls src=\"%s\"></audio>".formatted(journey.file());
            case "sample" -> "<code>%s</code>".formatted(journey.reply().result());
            default -> "<img src=\"%s\" alt=\"%s\">".formatted(journey.file(), journey.file());
        };
    }

    private String drawing(Journey journey) {
        List<InvocationReply.Hop> moves = journey.moves();
        int height = ROW * (moves.size() + 2);
        var svg = new StringBuilder();
        for (LabNode node : nodes) {
            int x = columnOf(node.name());
            svg.append("<text class='node' x='%d' y='14'>%s</text>".formatted(x, node.name()));
            svg.append("<path class='lane' d='M%d 22V%d'/>".formatted(x, height));
        }
        int x = columnOf(journey.start());
        int y = ROW;
        svg.append("<circle cx='%d' cy='%d' r='4'/>".formatted(x, y));
        for (InvocationReply.Hop move : moves) {
            int to = columnOf(move.node());
            svg.append("<path class='route' d='M%d %dv%dH%d'/>".formatted(x, y, ROW, to));
            y += ROW;
            svg.append("<circle cx='%d' cy='%d' r='4'/>".formatted(to, y));
            svg.append("<text class='size' x='%d' y='%d'>%s</text>"
                    .formatted((x + to) / 2, y - 6, Journey.size(move.continuationBytes())));
            svg.append("<text x='%d' y='%d'>%s %s</text>"
                    .formatted(COLUMN * nodes.size(), y + 4, move.effect(), move.key()));
            x = to;
        }
        svg.append("<path class='route' d='M%d %dv%d'/>".formatted(x, y, ROW / 2));
        return "<svg viewBox='0 0 %d %d' role='img' aria-label='its journey'>%s</svg>"
                .formatted(COLUMN * nodes.size() + CAPTION_WIDTH, height, svg);
    }

    private int columnOf(String node) {
        return COLUMN / 2 + COLUMN * nodes.stream().map(LabNode::name).toList().indexOf(node);
    }
}
