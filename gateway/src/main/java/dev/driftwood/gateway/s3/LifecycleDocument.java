package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.LifecycleRules;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Between S3's lifecycle configuration and the store's rules. A filter that was passed over would widen a rule, so any that is unknown is refused. */
final class LifecycleDocument {
    private static final String ROOT = "LifecycleConfiguration";
    private static final String LARGER = "ObjectSizeGreaterThan";
    private static final String SMALLER = "ObjectSizeLessThan";
    private static final String ABORT = "AbortIncompleteMultipartUpload";
    private static final String NONCURRENT = "NoncurrentVersionExpiration";
    private static final String NEWER = "NewerNoncurrentVersions";
    private static final String LONE_MARKERS = "ExpiredObjectDeleteMarker";
    private static final int MAX_NEWER_VERSIONS = 100;

    /** Earlier ones are numbers that were taken for seconds, or a program's unset times. */
    private static final Instant EARLIEST_DATE = Instant.parse("1972-01-01T00:00:00Z");

    private static final int MAX_ID_LENGTH = 255;
    private static final Map<String, Set<String>> SCHEMA = Map.of(
            ROOT,
            Set.of("Rule"),
            "Rule",
            Set.of("ID", "Status", "Prefix", "Filter", "Expiration", NONCURRENT, ABORT),
            "Filter",
            Set.of("Prefix", LARGER, SMALLER, "And"),
            "And",
            Set.of("Prefix", LARGER, SMALLER),
            "Expiration",
            Set.of("Days", "Date", LONE_MARKERS),
            NONCURRENT,
            Set.of("NoncurrentDays", NEWER),
            ABORT,
            Set.of("DaysAfterInitiation"));

    private LifecycleDocument() {}

    static LifecycleRules parse(byte[] document) throws RequestFailure {
        LifecycleRules.Builder rules = LifecycleRules.newBuilder();
        var ids = new HashSet<String>();
        for (XmlElement element : XmlElement.parse(document, ROOT, SCHEMA).children()) {
            String id = element.find("ID").map(XmlElement::text).orElse("");
            if (id.length() > MAX_ID_LENGTH || (!id.isEmpty() && !ids.add(id))) {
                throw ErrorCode.INVALID_ARGUMENT.because(
                        "A rule's ID is unique, and has at most " + MAX_ID_LENGTH + " characters.");
            }
            String status = element.require("Status").text().strip();
            if (!Set.of("Enabled", "Disabled").contains(status)) {
                throw XmlRequest.malformed("Status is Enabled or Disabled");
            }
            LifecycleRule.Builder rule = rules.addRulesBuilder().setId(id).setIsEnabled(status.equals("Enabled"));
            readFilter(element, rule);
            readActions(element, rule);
        }
        if (rules.getRulesCount() == 0) {
            throw XmlRequest.malformed("it needs at least one Rule");
        }
        return rules.build();
    }

    private static void readFilter(XmlElement element, LifecycleRule.Builder rule) throws RequestFailure {
        Optional<XmlElement> filter = element.find("Filter");
        if (filter.isPresent() == element.find("Prefix").isPresent()
                || filter.filter(given -> given.children().size() > 1).isPresent()) {
            throw XmlRequest.malformed(
                    "a Rule has either a Prefix or a Filter, and a Filter joins its conditions with And");
        }
        rule.setHasBarePrefix(filter.isEmpty());
        XmlElement outer = filter.orElse(element);
        XmlElement conditions = outer.find("And").orElse(outer);
        rule.setPrefix(conditions.find("Prefix").map(XmlElement::text).orElse(""));
        if (conditions.find(LARGER).isPresent()) {
            rule.setLargerThan(number(conditions.require(LARGER), 0, Long.MAX_VALUE));
        }
        if (conditions.find(SMALLER).isPresent()) {
            rule.setSmallerThan(number(conditions.require(SMALLER), rule.getLargerThan() + 1, Long.MAX_VALUE));
        }
    }

    private static void readActions(XmlElement element, LifecycleRule.Builder rule) throws RequestFailure {
        Optional<XmlElement> expiration = element.find("Expiration");
        if (expiration.isPresent()) {
            if (expiration.get().children().size() != 1) {
                throw XmlRequest.malformed("Expiration has one of Days, Date and " + LONE_MARKERS);
            }
            XmlElement when = expiration.get().children().getFirst();
            if (when.name().equals("Days")) {
                rule.setExpireAfterDays(days(when));
            } else if (when.name().equals(LONE_MARKERS)) {
                rule.setExpireLoneDeleteMarkers(ListOperations.isTrue(LONE_MARKERS, when.text()));
            } else {
                rule.setExpireAtMillis(millisOf(when));
            }
        }
        Optional<XmlElement> noncurrent = element.find(NONCURRENT);
        if (noncurrent.isPresent()) {
            rule.setExpireNoncurrentAfterDays(days(noncurrent.get().require("NoncurrentDays")));
            if (noncurrent.get().find(NEWER).isPresent()) {
                rule.setNewerNoncurrentVersions((int) number(noncurrent.get().require(NEWER), 0, MAX_NEWER_VERSIONS));
            }
        }
        Optional<XmlElement> abort = element.find(ABORT);
        if (abort.isPresent()) {
            if (rule.hasLargerThan() || rule.hasSmallerThan()) {
                throw ErrorCode.INVALID_REQUEST.because(ABORT + " cannot have a filter by size.");
            }
            rule.setAbortAfterDays(days(abort.get().require("DaysAfterInitiation")));
        } else if (expiration.isEmpty() && noncurrent.isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A rule needs Expiration, " + NONCURRENT + " or " + ABORT + ".");
        }
    }

    private static int days(XmlElement element) throws RequestFailure {
        return (int) number(element, 1, Integer.MAX_VALUE);
    }

    private static long number(XmlElement element, long least, long most) throws RequestFailure {
        String text = element.text().strip();
        long number = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
        if (number < least || number > most) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    element.name() + " is a whole number from " + least + " to " + most + ".");
        }
        return number;
    }

    /** SDKs send a mistyped date such as 20300131 as so many seconds after 1970, which would expire everything. Few of those are midnights. */
    private static long millisOf(XmlElement date) throws RequestFailure {
        try {
            Instant when = OffsetDateTime.parse(date.text().strip()).toInstant();
            if (when.equals(when.truncatedTo(ChronoUnit.DAYS)) && !when.isBefore(EARLIEST_DATE)) {
                return when.toEpochMilli();
            }
        } catch (DateTimeException | ArithmeticException _) {
            // As below.
        }
        throw ErrorCode.INVALID_ARGUMENT.because("A Date is a midnight in UTC after 1971, as in 2030-01-31T00:00:00Z.");
    }

    static Response describe(LifecycleRules rules) {
        var document = XmlDocument.of(ROOT);
        for (LifecycleRule rule : rules.getRulesList()) {
            document.begin("Rule").add("ID", rule.getId());
            addFilter(rule, document);
            document.add("Status", rule.getIsEnabled() ? "Enabled" : "Disabled");
            if (rule.hasExpireAfterDays()) {
                document.begin("Expiration")
                        .add("Days", rule.getExpireAfterDays())
                        .end();
            } else if (rule.hasExpireAtMillis()) {
                document.begin("Expiration")
                        .add("Date", Instant.ofEpochMilli(rule.getExpireAtMillis()))
                        .end();
            } else if (rule.hasExpireLoneDeleteMarkers()) {
                document.begin("Expiration")
                        .add(LONE_MARKERS, rule.getExpireLoneDeleteMarkers())
                        .end();
            }
            if (rule.hasExpireNoncurrentAfterDays()) {
                document.begin(NONCURRENT).add("NoncurrentDays", rule.getExpireNoncurrentAfterDays());
                if (rule.hasNewerNoncurrentVersions()) {
                    document.add(NEWER, rule.getNewerNoncurrentVersions());
                }
                document.end();
            }
            if (rule.hasAbortAfterDays()) {
                document.begin(ABORT)
                        .add("DaysAfterInitiation", rule.getAbortAfterDays())
                        .end();
            }
            document.end();
        }
        return document.toResponse();
    }

    private static void addFilter(LifecycleRule rule, XmlDocument document) {
        var conditions = new LinkedHashMap<String, Object>();
        if (rule.hasLargerThan()) {
            conditions.put(LARGER, rule.getLargerThan());
        }
        if (rule.hasSmallerThan()) {
            conditions.put(SMALLER, rule.getSmallerThan());
        }
        if (conditions.isEmpty() || !rule.getPrefix().isEmpty()) {
            conditions.putFirst("Prefix", rule.getPrefix());
        }
        List<String> around = rule.getHasBarePrefix()
                ? List.of()
                : conditions.size() > 1 ? List.of("Filter", "And") : List.of("Filter");
        around.forEach(document::begin);
        conditions.forEach(document::add);
        around.forEach(_ -> document.end());
    }
}
