const clockTime = instant => new Date(instant).toLocaleTimeString([], {hour12: false});

// One column for each minute, with the layers stacked in it. A layer is a class and one number for each minute.
function minuteChart(layers, lastMinute, scale, describe) {
  const STEP = 3, HEIGHT = 28, minutes = layers[0][1].length;
  const totals = layers[0][1].map((_, minute) => layers.reduce((sum, [, values]) => sum + values[minute], 0));
  const most = Math.max(1, ...totals);
  const column = (_, minute) => {
    let top = HEIGHT;
    const startedAt = Date.parse(lastMinute) - 60_000 * (minutes - 1 - minute);
    return svg("g", {}, svg("title", {}, `${clockTime(startedAt)}: ${describe(minute)}`),
      ...layers.filter(([, values]) => values[minute]).map(([kind, values]) => {
        const height = Math.max(1, (HEIGHT - layers.length) * values[minute] / most);
        return svg("rect", {class: kind, x: STEP * minute, y: top -= height, width: STEP - 0.5, height});
      }));
  };
  return html("div", {class: "chart"},
    svg("svg", {width: STEP * minutes, height: HEIGHT + 1, class: "minutes"},
      svg("line", {class: "lane", x1: 0, x2: STEP * minutes, y1: HEIGHT + 0.5, y2: HEIGHT + 0.5}), ...totals.map(column)),
    faint(scale(Math.max(...totals))));
}

// Two readings that are further apart say little about now.
const LONGEST_RATE_MS = 30_000;

/**
 * Gives each function the calls a second that have ended since the reading before, or NaN if that cannot be told.
 * @param {Record<string, any>} now
 * @param {Record<string, any>} [before]
 * @returns {any}
 */
function withRates(now, before) {
  const readAt = performance.now(), elapsed = readAt - before?.readAt;
  const minutes = 1 + (Date.parse(now.last_minute) - Date.parse(before?.last_minute)) / 60_000;
  const ended = (statistics, last) => statistics ? [...statistics.minutes.succeeded.slice(-last), ...statistics.minutes.failed.slice(-last)].reduce((a, b) => a + b) : 0;
  const areAlike = elapsed < LONGEST_RATE_MS && minutes >= 1 && String(now.silent_nodes) === String(before?.silent_nodes);
  const rateOf = each => areAlike ? 1000 * (ended(each, minutes) - ended(before?.functions.find(({name}) => name === each.name), 1)) / elapsed : NaN;
  return {...now, readAt, functions: now.functions.map(each => ({...each, rate: rateOf(each)}))};
}

const perSecond = rate => !(rate >= 0) ? "…" : rate.toLocaleString("en", {maximumSignificantDigits: 3, maximumFractionDigits: 2, roundingPriority: "lessPrecision"});

function functionRow(statistics, period, lastMinute) {
  const {succeeded, failed, refused, mean_wait_ms: waits} = statistics.minutes;
  const totals = statistics[period], ended = totals.succeeded + totals.failed;
  const wait = ms => ended ? duration(ms) : "";
  return [
    html("b", {}, statistics.name), count(ended), badIfAny(totals.failed), badIfAny(totals.refused),
    perSecond(statistics.rate), wait(totals.cpu_ms),
    minuteChart([["succeeded", succeeded], ["failed", failed], ["refused", refused]], lastMinute, count,
      minute => `${succeeded[minute]} succeeded, ${failed[minute]} failed, ${refused[minute]} refused`),
    wait(totals.median_wait_ms), wait(totals.tail_wait_ms), wait(totals.longest_wait_ms),
    minuteChart([["wait", waits]], lastMinute, duration, minute => duration(waits[minute]))];
}

// A key that only monitors is told neither the id nor the message of another's invocation.
function invocationRow({id, function: name, sent, error}, ...more) {
  const when = new Date(sent).toDateString() === new Date().toDateString() ? clockTime(sent) : new Date(sent).toLocaleString([], {hour12: false});
  const time = id === null ? when : html("a", {href: `#${encodeURIComponent(id)}`, title: id}, when);
  const outcome = error
    ? html("div", {class: "outcome", title: error.message ?? ""},
      html("bdi", {class: "bad"}, error.code), " ", html("bdi", {class: "faint"}, error.message ?? ""))
    : "succeeded";
  return [time, name ?? "", ...more, outcome];
}

const withSent = call => ({...call, sent: Date.parse(call.ended) - call.wait_ms});

function drawStatistics({functions, recent, last_minute: lastMinute, silent_nodes: silent}) {
  const period = $("#period").value;
  const sends = ({last_hour: hour}) => hour.succeeded + hour.failed + hour.refused;
  const busiestFirst = functions.toSorted((a, b) => sends(b) - sends(a));
  show("#functions",
    table(["Function", "Calls", "Failed", "Refused", html("span", {title: "In the last few seconds"}, "Calls/s"), "CPU time", "Calls by the minute", "Median wait", "99%", "Longest", "Mean wait by the minute"],
      busiestFirst.map(statistics => functionRow(statistics, period, lastMinute)), "No call has been counted"),
    silent.length ? html("p", {class: "bad"}, `Calls that were sent through ${someNames(silent)} are missing here.`) : "");
  show("#recent", table(["Sent", "Function", "Wait", "Outcome"],
    recent.map(call => invocationRow(withSent(call), duration(call.wait_ms))), "No call has been counted"));
}

/** @param {{id: ?string, error: ?{code: string}}} call */
const isCancelledStep = ({id, error}) => error?.code === "cancelled" && (id ?? ".step.").includes(".step.");

// The shards' records outlast restarts, but a key is shown only its own. The nodes' memories add the newest, and others' codes.
function drawFailures({invocations, unreachable_shards: unreachable}, {failed}) {
  const recorded = new Set(invocations.map(({id}) => id));
  const all = [...invocations.map(call => ({...call, sent: Date.parse(call.sent)})), ...failed.filter(({id}) => !recorded.has(id)).map(withSent)];
  show("#failed", missingShards(unreachable),
    table(["Sent", "Function", "Outcome"], all.filter(call => !isCancelledStep(call)).sort((a, b) => b.sent - a.sent).map(call => invocationRow(call)),
      unreachable ? "" : "No failure is on record for this token"));
}

const STALLS = {no_such_function: "its function is not deployed", key_revoked: "its key was revoked"};

function triggerRow({name, prefix, function: invoked, stalled, backlog}) {
  return [
    html("b", {}, name), html("bdi", {}, prefix), invoked, count(backlog.waiting), count(backlog.running),
    backlog.waiting + backlog.running ? duration(1000 * backlog.age_seconds) : "", badIfAny(backlog.failed + backlog.dropped_failures),
    stalled ? html("span", {class: "bad"}, `Stalled: ${STALLS[stalled] ?? stalled}`) : ""];
}

function drawTriggers({triggers}) {
  const oldestFirst = triggers.toSorted((a, b) => b.backlog.age_seconds - a.backlog.age_seconds);
  show("#triggers",
    table(["Trigger", "Prefix", "Function", "Waiting", "Running", "Oldest", "Failed", ""], oldestFirst.map(triggerRow), "There is none"),
    missingShards(Math.max(0, ...triggers.map(({backlog}) => backlog.unreachable_shards))));
}

function jobRow({name, prefix, function: invoked, state, stalled, succeeded, failed, total}) {
  return [
    html("b", {}, name), html("bdi", {}, prefix), invoked, count(succeeded), badIfAny(failed), total === null ? "" : count(total),
    stalled && state !== "done" ? html("span", {class: "bad"}, `Stalled: ${STALLS[stalled] ?? stalled}`) : state];
}

function drawJobs({jobs}) {
  show("#jobs", table(["Job", "Prefix", "Function", "Succeeded", "Failed", "Total", "State"], jobs.map(jobRow), "There is none"),
    missingShards(Math.max(0, ...jobs.map(job => job.unreachable_shards))));
}
