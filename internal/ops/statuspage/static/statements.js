import {$, count, duration, el} from "./common.js";

const promised = 3000; // ms
const bars = 64, rows = 5;

export function showStatements({status, age_ms}) {
  const recent = status.counters.recent ?? [];
  // A statement taken over from the witnesses has no tick, and so no wait.
  const waits = recent.map(s => s.wait_ms).filter(ms => ms > 0);
  const sorted = waits.toSorted((a, b) => a - b), worst = sorted.at(-1) ?? 0;

  $("head").textContent = status.head ? count(status.head) : "–";
  $("head-note").textContent = (age_ms > promised ? `stamped ${duration(age_ms)} ago · ` : "") +
    `roster ${status.generation} · ${count(status.backlog)} ${status.backlog === 1 ? "change" : "changes"} waiting`;
  $("wait").textContent = waits.length ? duration(waits.at(-1)) : "–";
  $("wait-note").textContent = waits.length ?
    `median ${duration(sorted[sorted.length >> 1])} · worst ${duration(worst)} of the last ${waits.length}` : "";

  // The scale ends at the promise, or one outage would flatten all the other bars.
  const top = [10, 20, 50, 100, 200, 400, 600, 1000, 2000].find(ms => ms >= worst) ?? promised;
  $("chart").dataset.top = duration(top);
  $("chart").replaceChildren(...recent.slice(-bars).map(s => {
    const bar = el("i", {
      className: s.wait_ms > promised ? "overdue" : "",
      title: `${count(s.number)}: ${waitOf(s)}` + (s.changes ? `, changes: ${count(s.changes)}` : ""),
    });
    bar.style.height = `${100 * Math.min(s.wait_ms / top, 1)}%`;
    return bar;
  }));
  $("recent").replaceChildren(...recent.slice(-rows).reverse().map(s => el("tr", {},
    ...[count(s.number), waitOf(s), count(s.signers), s.changes ? count(s.changes) : "–"].map(text => el("td", {}, text)))));
}

const waitOf = statement => statement.wait_ms > 0 ? duration(statement.wait_ms) : "–";
