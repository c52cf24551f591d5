import {$, count, duration, el, get, linkTo, percent} from "./common.js";
import {showDetail} from "./detail.js";
import {showFull, showShares} from "./shares.js";
import {showStatements} from "./statements.js";
import {layOut, showWitnesses} from "./witnesses.js";

const stalledAfter = 3000; // ms
let roster, live;

async function refresh() {
  live = await get("live");
  showEvidence(live.evidence ?? []);
  if (roster?.generation !== live.status.generation) {
    roster = await get("roster");
    $("origin").textContent = roster.origin;
    layOut(roster);
  }
  // Around a handover the states may be those of another roster.
  if (roster.generation !== live.status.generation) live.states = "";
  showHealth(live);
  showPrimary(live);
  showBatch(live.status);
  showStatements(live);
  showWitnesses(live, roster);
  showReplicas(live);
  showFull(live.status);
  await showDetail(live, roster);
  await showShares();
}

function showEvidence(exhibits) {
  $("evidence").hidden = exhibits.length === 0;
  document.title = exhibits.length ? "EVIDENCE OF CHEATING · Halden" : "Halden";
  // An alert is read out whenever it changes, so leave it alone until it must.
  if (exhibits.length !== $("exhibits").children.length) {
    $("exhibits").replaceChildren(...exhibits.map(e => el("li", {}, e.shows)));
  }
}

function say(className, health, notice = "") {
  if ($("health").textContent !== health) Object.assign($("health"), {className, textContent: health});
  Object.assign($("notice"), {hidden: !notice, textContent: notice});
}

function showHealth({status, evidence, primary}) {
  const missing = status.threshold - status.witnesses.able;
  if (status.inquiring) {
    say("bad", "No leader", "This replica claims the lead, and is waiting to hear from a threshold of the witnesses.");
  } else if (!status.leading) {
    say("bad", "No leader", "This replica has no word from a leader, so what follows is only its own view.");
  } else if (status.stalled_ms > stalledAfter) {
    say("bad", "Stalled", `Statement ${count(status.head + 1)} has waited ${duration(status.stalled_ms)}. ` +
      (missing > 0 ? `It needs ${count(missing)} more of the witnesses.` : status.problem ?? ""));
  } else if (status.head === 0) {
    say("warn", "Starting", "The first statement is not published yet.");
  } else if (Date.parse(status.signatures_expire) < Date.now()) {
    say("bad", "Signatures expired", "Validating resolvers refuse some of the published zone: sign it again.");
  } else if (status.zone_fault) {
    say("bad", "Zone broken", `The published zone does not verify: ${status.zone_fault}.`);
  } else if (primary?.problem) {
    say("bad", "Behind the primary", `The hidden primary is not followed as it should be: ${primary.problem}.`);
  } else if (status.overdue) {
    say("warn", "Falling behind", `${count(status.overdue)} changes have waited for over 3 s.`);
  } else if (missing >= 0) {
    say("warn", "Publishing", "There is no margin: the log stops if one more witness does.");
  } else {
    say(evidence?.length ? "warn" : "good", "Publishing");
  }
}

function showPrimary({primary}) {
  $("primary").hidden = !primary;
  if (!primary) return;
  $("primary").textContent = primary.behind_ms > stalledAfter || primary.problem && primary.behind_ms ?
    `up to ${duration(primary.behind_ms)} behind the hidden primary` : `in step with the hidden primary, at serial ${primary.serial}`;
}

function showBatch({batch}) {
  $("batch").hidden = !batch;
  if (!batch) return;
  $("batch-bar").value = batch.arrived;
  const size = batch.bytes < 1e6 ? `${Math.round(batch.bytes / 1e3)} kB` : `${(batch.bytes / 1e6).toFixed(1)} MB`;
  $("batch-note").textContent = `a batch of ${size}, on its way for ${duration(batch.waited_ms)}: ` +
    `the median witness has ${percent(batch.arrived)}, and ${count(batch.kept)} have applied it`;
}

function showReplicas({self, from, status}) {
  $("replicas").replaceChildren(...(status.replicas ?? []).map(r => el("li", {className: r.in_touch ? "good" : "bad"},
    el("b", {}, !r.in_touch ? "out of touch" : r.leader ? "leader" : r.voter ? "standby" : "joining"), " ", r.address)));
  const here = self.slice(1);
  $("source").textContent = self !== from ? `Served by ${here}, a standby, with the leader’s view.` :
    status.leading ? `Served by ${here}, the leader.` : `Served by ${here}.`;
}

async function poll() {
  const began = performance.now();
  try {
    await refresh();
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    say("bad", "No answer", `This replica does not answer (${error.message}). The others may well be publishing.`);
  }
  setTimeout(poll, Math.max(200, 1000 - (performance.now() - began)));
}

for (const kind of ["name", "witness"]) {
  $("find-" + kind).addEventListener("submit", event => {
    event.preventDefault();
    location.hash = linkTo(kind, event.target.elements.q.value.trim());
  });
}
addEventListener("hashchange", () => {
  scrollTo(0, 0);
  if (roster) showDetail(live, roster);
});
poll();
