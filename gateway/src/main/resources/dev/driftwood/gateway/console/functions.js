const clockTime = instant => new Date(instant).toLocaleTimeString([], {hour12: false});

// One column for each minute, with the layers stacked in it. A layer is a class and one number for each minute.
function minuteChart(layers, lastMinute, describe) {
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
  return svg("svg", {width: STEP * minutes, height: HEIGHT + 1, class: "minutes"},
    svg("line", {class: "lane", x1: 0, x2: STEP * minutes, y1: HEIGHT + 0.5, y2: HEIGHT + 0.5}), ...totals.map(column));
}

function functionRow(statistics, period, lastMinute) {
  const {succeeded, failed, refused, mean_wait_ms: waits} = statistics.minutes;
  const totals = statistics[period], ended = totals.succeeded + totals.failed;
  const wait = ms => ended ? duration(ms) : "";
  return [
    html("b", {}, statistics.name), count(ended), badIfAny(totals.failed), badIfAny(totals.refused), wait(totals.cpu_ms),
    minuteChart([["succeeded", succeeded], ["failed", failed], ["refused", refused]], lastMinute,
      minute => `${succeeded[minute]} succeeded, ${failed[minute]} failed, ${refused[minute]} refused`),
    wait(totals.median_wait_ms), wait(totals.tail_wait_ms), wait(totals.longest_wait_ms),
    minuteChart([["wait", waits]], lastMinute, minute => duration(waits[minute]))];
}

// A key that only monitors is told neither the id nor the message of another's invocation.
function invocationRow({id, function: name, ended, wait_ms: wait, error}) {
  const time = id === null ? clockTime(ended) : html("a", {href: `#${encodeURIComponent(id)}`, title: id}, clockTime(ended));
  const outcome = error
    ? html("div", {class: "outcome", title: error.message ?? ""},
      html("bdi", {class: "bad"}, error.code), " ", html("bdi", {class: "faint"}, error.message ?? ""))
    : "succeeded";
  return [time, name, duration(wait), outcome];
}

function drawStatistics({functions, recent, failed, last_minute: lastMinute, silent_nodes: silent}) {
  const period = $("#period").value;
  const sends = ({last_hour: hour}) => hour.succeeded + hour.failed + hour.refused;
  const busiestFirst = functions.toSorted((a, b) => sends(b) - sends(a));
  $("#functions").replaceChildren(
    table(["Function", "Calls", "Failed", "Refused", "CPU time", "Calls by the minute", "Median wait", "99%", "Longest", "Mean wait by the minute"],
      busiestFirst.map(statistics => functionRow(statistics, period, lastMinute)), "Nothing was invoked in the last hour"),
    silent.length ? html("p", {class: "bad"}, `Calls that were sent through ${someNames(silent)} are missing here.`) : "");
  const headings = ["Ended", "Function", "Wait", "Outcome"];
  $("#recent").replaceChildren(table(headings, recent.map(invocationRow), "None yet"));
  $("#failed").replaceChildren(table(headings, failed.map(invocationRow), "None has failed"));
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
  const unreachable = triggers[0]?.backlog.unreachable_shards;
  $("#triggers").replaceChildren(
    table(["Trigger", "Prefix", "Function", "Waiting", "Running", "Oldest", "Failed", ""], oldestFirst.map(triggerRow), "There is none"),
    unreachable ? html("p", {class: "bad"}, `${unreachable} shards did not answer, and their events are missing here.`) : "");
}

function jobRow({name, prefix, function: invoked, state, stalled, succeeded, failed, total}) {
  return [
    html("b", {}, name), html("bdi", {}, prefix), invoked, count(succeeded), badIfAny(failed), total === null ? "" : count(total),
    stalled && state !== "done" ? html("span", {class: "bad"}, `Stalled: ${STALLS[stalled] ?? stalled}`) : state];
}

function drawJobs({jobs}) {
  $("#jobs").replaceChildren(table(["Job", "Prefix", "Function", "Succeeded", "Failed", "Total", "State"], jobs.map(jobRow), "There is none"));
}
