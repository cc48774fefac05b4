const REPLY_TIMEOUT_MS = 8000;

// The token is kept in this variable alone. Stored objects share this page's origin, and so would share its storage.
let token = "";

function useToken(text) {
  token = text;
  $("#login").hidden = Boolean(token);
  $("main").hidden = !token;
}

async function get(path) {
  const reply = await fetch(path, {headers: {Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(REPLY_TIMEOUT_MS)})
    .catch(() => Promise.reject(new Error("This node does not answer. Any other serves the console too.")));
  const body = await reply.json();
  if (reply.status === 401 || reply.status === 403) {
    useToken("");
    $("#summary").textContent = body.error.message;
  }
  if (!reply.ok) throw new Error(body.error.message);
  return body;
}

// Each panel refreshes by itself, so one whose answer is slow or fails holds up no other. It then says how old it is.
function keepFresh(panel, intervalMs, update) {
  let timer, freshAt;
  async function refresh() {
    try {
      if (token && !document.hidden) {
        await update();
        freshAt = Date.now();
        $(`${panel} .stale`).textContent = "";
      }
    } catch (error) {
      $(`${panel} .stale`).textContent = (freshAt ? `As it was at ${clockTime(freshAt)}. ` : "") + error.message;
    }
    clearTimeout(timer);
    timer = setTimeout(refresh, intervalMs());
  }
  return refresh;
}

let shards = 0;

const refreshNodes = keepFresh("#nodes-panel", () => 2000, async () => {
  const [cluster, activity] = await Promise.all([get("/v1/cluster"), get("/v1/activity")]);
  shards = cluster.shards;
  drawCluster(cluster, activity);
  drawTraffic(activity);
});
const refreshFunctions = keepFresh("#functions-panel", () => 5000, async () => drawStatistics(await get("/v1/statistics")));

// This asks every shard, which wakes the idle ones, so a large cluster is asked less often.
const surveyInterval = () => Math.max(10_000, 20 * shards);
const refreshTriggers = keepFresh("#triggers-panel", surveyInterval, async () => drawTriggers(await get("/v1/triggers")));
const refreshJobs = keepFresh("#jobs-panel", surveyInterval, async () => drawJobs(await get("/v1/jobs")));

// The address ends in the invocation's id, so that a journey can be sent to a colleague.
async function showJourney() {
  if (!location.hash || !token) return;
  try {
    $("#lookup input").value = decodeURIComponent(location.hash.slice(1));
    drawJourney(await get(`/v1/invocations/${location.hash.slice(1)}`));
    $("#lookup").scrollIntoView({block: "nearest"});
  } catch (error) {
    $("#journey").replaceChildren(html("p", {}, error.message));
  }
}

$("#login form").onsubmit = event => {
  event.preventDefault();
  useToken(event.target.token.value.trim());
  event.target.reset();
  Promise.all([refreshNodes(), refreshFunctions(), refreshTriggers(), refreshJobs()]).then(showJourney);
};
$("#lookup form").onsubmit = event => {
  event.preventDefault();
  history.replaceState(null, "", `#${encodeURIComponent(event.target.invocation.value)}`);
  showJourney();
};
onhashchange = showJourney;
$("#period").onchange = refreshFunctions;
