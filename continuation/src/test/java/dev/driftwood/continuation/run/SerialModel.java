package dev.driftwood.continuation.run;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What {@code scripted.c} prints and leaves if it runs alone, and each write takes effect at once. It shares no code with the host. */
final class SerialModel {
    private static final class File {
        final StringBuilder content;
        final boolean appends;
        int position;

        File(StringBuilder content, boolean appends) {
            this.content = content;
            this.appends = appends;
        }

        int write(String text) {
            int start = appends ? content.length() : position;
            position = start + text.length();
            content.setLength(Math.max(content.length(), position));
            content.replace(start, position, text);
            return text.length();
        }
    }

    private final Map<Character, StringBuilder> objects = new TreeMap<>();
    private final Map<Character, File> files = new HashMap<>();
    private String opened = "";

    SerialModel(Map<Character, String> before) {
        before.forEach((key, text) -> objects.put(key, new StringBuilder(text)));
    }

    Map<Character, String> objects() {
        return objects.entrySet().stream()
                .collect(toMap(Map.Entry::getKey, object -> object.getValue().toString()));
    }

    String run(List<String> steps) {
        return steps.stream().map(step -> step(step) + "\n").collect(joining());
    }

    private Object step(String word) {
        char call = word.charAt(0);
        char key = word.charAt(1);
        char slot = word.charAt(2);
        String text = word.substring(3);
        switch (call) {
            case 'P' -> emptied(key).append(text);
            case 'B' -> created(key).append(text);
            case 'D' -> objects.remove(key);
            case 'O' -> opened = Objects.toString(objects.get(key), "");
            case 't' -> files.put(slot, new File(emptied(key), false));
            case 'a', 'e' -> files.put(slot, new File(created(key), call == 'a'));
            case 'y', 'c' -> {}
            default -> {
                return printedBy(call, key, slot, text);
            }
        }
        return "";
    }

    private Object printedBy(char call, char key, char slot, String text) {
        return switch (call) {
            case 'A' -> created(key).append(text).length();
            case 'X' -> objects.putIfAbsent(key, new StringBuilder(text)) == null ? 1 : 0;
            case 'S', 's' -> objects.containsKey(key) ? created(key).length() : -1;
            case 'L' ->
                objects.keySet().stream()
                        .map(each -> each + "=" + created(each).length() + " ")
                        .collect(joining());
            case 'l' -> objects.keySet().stream().map(String::valueOf).collect(joining());
            case 'R' -> opened;
            case 'F' -> run(List.of(text.split("(?<=\\G...)")));
            case 'w' -> Objects.requireNonNull(files.get(slot)).write(text);
            case 'r' -> Objects.requireNonNull(files.get(slot)).content.toString();
            case 'u' -> objects.remove(key) == null ? -1 : 0;
            case 'm' -> rename(key, slot);
            default -> throw new IllegalArgumentException("no call " + call);
        };
    }

    private int rename(char from, char to) {
        StringBuilder moved = objects.remove(from);
        if (moved == null) {
            return -1;
        }
        objects.put(to, moved);
        return 0;
    }

    private StringBuilder created(char key) {
        return objects.computeIfAbsent(key, _ -> new StringBuilder());
    }

    private StringBuilder emptied(char key) {
        return created(key).delete(0, Integer.MAX_VALUE);
    }
}
