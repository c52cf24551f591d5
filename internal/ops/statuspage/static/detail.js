import {$, count, countryName, el, get, linkTo, percent, stateOf} from "./common.js";

let shown = ""; // what the panel was last made from

// showDetail shows the witness or the name that the address ends in, if any.
export async function showDetail(live, roster) {
  const address = location.hash, [, kind, name] = address.match(/^#(witness|name)\/(.*)/) ?? [];
  if (!kind) {
    $("detail").hidden = true;
    return;
  }
  let parts;
  try {
    const answer = await get(`${kind}?q=${encodeURIComponent(decodeURIComponent(name))}`);
    parts = kind === "name" ? describeName(answer) : describeWitness(answer, live, roster);
  } catch (error) {
    parts = [el("h2", {}, kind), el("p", {className: "bad"}, error.message)];
  }
  if (address !== location.hash) return;
  parts.unshift(el("a", {href: "#", className: "close"}, "Close"));
  // Parts that are as they were stay, so that their text can be selected.
  if (shown !== address || parts.length !== $("detail").children.length) $("detail").replaceChildren(...parts);
  parts.forEach((part, i) => part.isEqualNode($("detail").children[i]) || $("detail").children[i].replaceWith(part));
  shown = address;
  $("detail").hidden = false;
}

function describeName({name, number, records, omitted}) {
  return [
    el("h2", {}, "Name"),
    el("p", {className: "figure"}, name),
    records?.length ? el("pre", {}, records.join("\n") + (omitted ? `\n; and ${count(omitted)} more` : "")) :
      el("p", {className: "lead"}, "The snapshot has no records for this name."),
    el("p", {}, `As of statement ${count(number)}.`),
    el("p", {}, "To have that proved: ", el("code", {}, `halden lookup NAME --roster ROSTER --server ${new URL(".", location).href.slice(0, -1)}`)),
  ];
}

const meanings = {
  signed: "Its piece is in the certificate of the last round.",
  late: "It signed too, but the certificate was complete by then. That is no fault: it is further away, and the full certificate lists it.",
  absent: "Nothing came from it in the last round. Its operator can ask it why, with “halden status”.",
  lying: "It lately sent a wrong piece or report. That is left out, and it is not trusted as a relay.",
  unknown: "Only a leader knows.",
};

function describeWitness(w, live, roster) {
  const {className, label} = stateOf(live.states[w.index]), attendance = w.attendance ?? [];
  const relays = (w.relays ?? []).map(i => roster.names[i]).flatMap((name, i) => [i ? ", " : "", el("a", {href: linkTo("witness", name)}, name)]);
  const facts = {
    "Country": [countryName(w.country)],
    "Round trip to the leader": [w.round_trip_ms ? `${w.round_trip_ms} ms` : "not measured, or under 1 ms"],
    "Group": w.group_size ? [`${w.group_size} witnesses`, ...(relays.length ? [", through ", ...relays] : [])] : ["none"],
    "Share of the last hour": [w.certificates ? `${percent(w.signed / w.certificates)}: ${count(w.signed)} of ${count(w.certificates)} full certificates` : "no full certificates yet"],
    "Relay": [w.carries ? `for ${w.carries} witnesses` : "no"],
  };
  return [
    el("h2", {}, `Witness ${w.index} of roster ${roster.generation}`),
    el("p", {className: "figure"}, w.name),
    el("p", {className: "lead"}, el("i", {className}), el("b", {}, label), ". ", meanings[className]),
    el("dl", {}, ...Object.entries(facts).map(([term, value]) => el("div", {}, el("dt", {}, term), el("dd", {}, ...value)))),
    el("div", {className: "attendance"}, ...attendance.map(m => el("i", {className: m.signed ? "signed" : "unknown", title: count(m.number)}))),
    el("p", {}, `A signer of ${attendance.filter(m => m.signed).length} of the last ${attendance.length} full certificates.`),
  ];
}
