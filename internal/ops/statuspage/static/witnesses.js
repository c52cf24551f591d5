import {$, count, countryName, el, linkTo, stateOf, states} from "./common.js";

let cells = []; // by roster index
let countries = [];

// layOut makes a cell for each witness. After that, only their classes change.
export function layOut(roster) {
  // Thousands of tab stops would trap a keyboard. It has the search field.
  cells = roster.names.map(name => el("a", {href: linkTo("witness", name), tabIndex: -1}));
  countries = [...Map.groupBy(roster.names.keys(), i => roster.countries[i])]
    .map(([code, members]) => ({name: countryName(code), members, tally: el("span")}))
    .sort((a, b) => b.members.length - a.members.length || a.name.localeCompare(b.name));
  $("countries").classList.toggle("few", cells.length <= 200);
  $("countries").replaceChildren(...countries.map(c => {
    const block = el("div", {className: "country"},
      el("h3", {}, el("span", {title: c.name}, c.name), c.tally),
      el("div", {className: "cells"}, ...c.members.map(i => cells[i])));
    block.style.setProperty("--witnesses", c.members.length);
    return block;
  }));
  $("witnesses-title").textContent = `${count(cells.length)} witnesses in ${countries.length} ${countries.length === 1 ? "country" : "countries"}`;
}

export function showWitnesses({status, states: letters}, roster) {
  const totals = {s: 0, l: 0, a: 0, x: 0};
  cells.forEach((cell, i) => {
    const {className, label} = stateOf(letters[i]);
    if (cell.className !== className) Object.assign(cell, {className, title: `${roster.names[i]}: ${label}`});
    if (letters[i] in totals) totals[letters[i]]++;
  });
  for (const c of countries) {
    const answering = c.members.filter(i => letters[i] === "s" || letters[i] === "l").length;
    c.tally.textContent = letters ? `${answering}/${c.members.length}` : c.members.length;
    c.tally.className = letters && answering * 2 < c.members.length ? "bad" : "";
  }
  $("legend").replaceChildren(...Object.entries(states).map(([letter, {className, label}]) =>
    el("li", {}, el("i", {className}), el("b", {}, letters ? count(totals[letter]) : "–"), " ", label)));
  showMargin(status, totals);
}

function showMargin({witnesses: {able}, threshold, leading}, totals) {
  const margin = able - threshold, most = cells.length - threshold;
  $("margin").textContent = !leading ? "–" : (margin < 0 ? "−" : "+") + count(Math.abs(margin));
  $("margin").className = "figure " + (margin < 0 ? "bad" : margin * 4 < most ? "warn" : "");
  $("margin-note").textContent = `${count(able)} of ${count(cells.length)} ${leading ? "able to sign" : "heard within a minute"} · a statement takes ${count(threshold)}`;
  $("gauge").replaceChildren(...["s", "l"].map(letter => {
    const part = el("i", {className: states[letter].className});
    part.style.width = `${100 * totals[letter] / cells.length}%`;
    return part;
  }));
  $("threshold").style.left = `${100 * threshold / cells.length}%`;
}
