const REPLY_TIMEOUT_MS = 8000;
const SHOWN_FAILURES = 20;
const REFUSAL_SHOWN_MS = 15_000;

// The token is kept in this variable alone. Stored objects share this page's origin, and so would share its storage.
let token = "";

function useToken(text) {
  token = text;
  $("#login").hidden = Boolean(token);
  $("main").hidden = !token;
}

// Nothing that one token was shown is left for the next.
function logOut(reason) {
  useToken("");
  for (const panel of document.querySelectorAll("main div[id], .stale")) panel.replaceChildren();
  $("#summary").textContent = reason;
  $("#cancel-workflow").close();
}

function send(path, request = {}) {
  return fetch(path, {...request, headers: {...request.headers, Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(REPLY_TIMEOUT_MS)})
    .then(async reply => ({reply, body: await reply.json()}))
    .catch(() => Promise.reject(new Error("This node does not answer. Any other serves the console too.")));
}

async function get(path) {
  const sentToken = token;
  const {reply, body} = await send(path);
  if ((reply.status === 401 || reply.status === 403) && sentToken === token) logOut(body.error.message);
  if (!reply.ok) throw new Error(body.error.message);
  return body;
}

// Makes a function that loads and draws. What arrives after a later call has begun, or for an earlier token, is dropped.
function newestOnly(load, draw, drawError) {
  let calls = 0;
  return async () => {
    const call = ++calls, sentToken = token, isNewest = () => call === calls && sentToken === token;
    try {
      const loaded = await load();
      if (isNewest()) draw(loaded);
    } catch (error) {
      if (isNewest()) drawError(error);
    }
  };
}

// Each source refreshes by itself, so one whose answer is slow or fails holds up no other. Its panels then say how old they are.
function keepFresh(source, intervalMs, load, draw, onStale = () => {}) {
  let timer, freshAt;
  const note = text => document.querySelectorAll(`.stale[data-of=${source}]`).forEach(element => element.textContent = text);
  const update = newestOnly(load, loaded => {
    draw(loaded);
    freshAt = Date.now();
    note("");
  }, error => {
    note((freshAt ? `As it was at ${clockTime(freshAt)}. ` : "") + error.message);
    onStale();
  });
  let running = 0;
  return async function refresh() {
    clearTimeout(timer);
    running++;
    if (token && !document.hidden) await update();
    if (--running === 0) timer = setTimeout(refresh, intervalMs());
  };
}

let shards = 0, refusedAt = 0, statistics;

const refreshNodes = keepFresh("nodes", () => 2000, () => Promise.all([get("/v1/cluster"), get("/v1/activity")]), ([cluster, activity]) => {
  shards = cluster.shards;
  drawCluster(cluster, activity);
  drawTraffic(activity);
  drawBuckets(activity, cluster.availability.shards === cluster.shards);
}, () => show("#summary", html("span", {class: "bad"}, "The cluster's state is unknown, since this node does not report it. Open the console on another.")));

// These ask every shard, which wakes the idle ones, so a large cluster is asked less often.
const surveyInterval = () => Math.max(10_000, 20 * shards);
const refreshWorkflows = keepFresh("workflows", surveyInterval, () => loadWorkflows(get), loaded => {
  drawWorkflows(loaded);
  if (Date.now() - refusedAt > REFUSAL_SHOWN_MS) show("#workflow-refusal");
});
const refreshers = [
  refreshNodes,
  refreshWorkflows,
  keepFresh("calls", () => 5000, () => get("/v1/statistics"), loaded => drawStatistics(statistics = withRates(loaded, statistics))),
  keepFresh("failures", surveyInterval, () => Promise.all([get(`/v1/invocations?state=failed&limit=${SHOWN_FAILURES}`), get("/v1/statistics")]),
    ([recorded, remembered]) => drawFailures(recorded, remembered)),
  keepFresh("triggers", surveyInterval, () => get("/v1/triggers"), drawTriggers),
  keepFresh("jobs", surveyInterval, () => get("/v1/jobs"), drawJobs)];
const refreshAll = () => Promise.all(refreshers.map(refresh => refresh()));

// An id may have spaces around it, but more often they were copied with it.
async function findInvocation() {
  const id = $("#lookup input").value = decodeURIComponent(location.hash.slice(1));
  const find = text => get(`/v1/invocations/${encodeURIComponent(text)}`);
  show("#journey", faint("Looking…"));
  return find(id).catch(error => id.trim() && id.trim() !== id ? find(id.trim()) : Promise.reject(error));
}

const loadJourney = newestOnly(findInvocation, record => {
  drawJourney(record);
  $("#lookup").scrollIntoView({block: "nearest"});
}, error => {
  show("#journey", html("p", {}, error.message));
  $("#lookup").scrollIntoView({block: "nearest"});
});

// The address ends in the invocation's id, so that a journey can be sent to a colleague.
const showJourney = () => location.hash && token && loadJourney();

$("#login form").onsubmit = event => {
  event.preventDefault();
  const text = event.target.token.value.trim();
  event.target.reset();
  if (/[^ -~]/.test(text)) return logOut("This is not a token. It has characters that no token has, such as curly quotes.");
  useToken(text);
  refreshAll().then(() => $("#journey").hasChildNodes() || showJourney());
};
$("#lookup form").onsubmit = event => {
  event.preventDefault();
  history.replaceState(null, "", `#${encodeURIComponent(event.target.invocation.value)}`);
  showJourney();
};

// A token that may look but not change stays logged in. Resolves to whether the request was accepted.
async function changeWorkflow(path, request) {
  const refusal = await send(path, request).then(({reply, body}) => reply.ok ? "" : body.error.message, error => error.message);
  show("#workflow-refusal", refusal);
  refusedAt = Date.now();
  refreshWorkflows();
  return !refusal;
}

// The id stays until the start is accepted or edited, so pressing again after a lost reply starts no second workflow.
let startsId = newWorkflowId();
$("#workflows-panel form").oninput = () => startsId = newWorkflowId();
$("#workflows-panel form").onsubmit = async event => {
  event.preventDefault();
  const {function: name, arguments: body} = event.target.elements;
  const request = {method: "POST", body: body.value, headers: {"Idempotency-Key": startsId}};
  if (await changeWorkflow(`/v1/functions/${encodeURIComponent(name.value.trim())}/workflows`, request)) startsId = newWorkflowId();
};
$("#workflows").onclick = async click => {
  const button = click.target, {method, path, id, run} = button.dataset;
  if (!path || isSlip(click) || (method === "DELETE" && !await confirmCancel(id))) return;
  for (const drawn of $("#workflows").querySelectorAll("button")) {
    if (drawn.dataset.path === path) Object.assign(drawn, {disabled: true, textContent: method === "DELETE" ? "Cancelling…" : "Retrying…"});
  }
  await changeWorkflow(`${path}?run=${encodeURIComponent(run)}`, {method});
};
// The second click of a double click neither starts another workflow nor answers a question that the first has raised.
$("#workflows-panel form").onclick = $("#cancel-workflow").onclick = click => {
  if (click.detail > 1 && click.target.matches("button")) click.preventDefault();
};
$("#older-workflows button").onclick = () => {
  workflowPages *= 2;
  refreshWorkflows();
};
onhashchange = showJourney;
$("main").addEventListener("click", ({target}) => target.hash === location.hash && showJourney());
$("#period").onchange = () => statistics && drawStatistics(statistics);
document.onvisibilitychange = refreshAll;
