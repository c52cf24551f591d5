import {$, count, countryName, el, get, linkTo, percent} from "./common.js";

const askEvery = 5000; // ms
const named = 8;
let asked = -Infinity;

const countries = n => `${n} ${n === 1 ? "country" : "countries"}`;

// showFull shows what the newest full certificate says, which comes with every status.
export function showFull({full}) {
  $("full-signers").textContent = full.number ? count(full.signers) : "–";
  $("full-note").textContent = full.number ? `signers of statement ${count(full.number)}, in ${countries(full.countries)}` : "none yet";
  for (const [id, codes] of [["to-stop", full.to_stop ?? []], ["to-fork", full.to_fork ?? []]]) {
    $(id).textContent = codes.length ? countries(codes.length) : "–";
    $(id).className = "figure " + (codes.length === 1 ? "warn" : "");
    $(id + "-note").textContent = codes.map(countryName).join(", ");
  }
}

// showShares shows who is in the last hour's full certificates. That changes slowly.
export async function showShares() {
  if (performance.now() - asked < askEvery) return;
  const {certificates, by_country, by_witness} = await get("shares");
  asked = performance.now();
  $("shares-note").textContent = certificates ?
    `In ${count(certificates)} full certificates: the part of all signatures, and how often the country’s witnesses signed` : "No full certificates yet";
  const all = by_country.reduce((sum, c) => sum + c.signed, 0);
  $("shares").replaceChildren(...(certificates ? by_country : []).map(c => {
    const present = c.signed / (c.witnesses * certificates), name = countryName(c.country);
    return el("li", {title: `${name}: ${count(c.signed)} signatures by ${count(c.witnesses)} witnesses`},
      el("span", {}, name), el("b", {}, percent(c.signed / all)), el("span", {className: present < 0.5 ? "bad" : ""}, percent(present)));
  }));

  // Those that were never there would fill the list, and the cells above show them.
  const never = by_witness.filter(w => w.signed === 0).length, always = by_witness.filter(w => w.signed === certificates).length;
  const least = by_witness.filter(w => w.signed > 0 && w.signed < certificates).sort((a, b) => a.signed - b.signed).slice(0, named);
  $("least-counted").replaceChildren(...(certificates ? [
    `Witnesses in all of them: ${count(always)}. In none: ${count(never)}. `, least.length ? "In the fewest, of the rest: " : "",
    ...least.flatMap((w, i) => [i ? ", " : "", el("a", {href: linkTo("witness", w.name)}, w.name), ` ${percent(w.signed / certificates)}`]),
  ] : []));
}
