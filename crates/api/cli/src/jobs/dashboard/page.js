// Reads the state, works out what it means, and lays out the charts.

const element = (id) => document.getElementById(id);
const show = (id, ...children) => element(id).replaceChildren(...children);
let state = FROZEN;
let chosenJob = null;
let chosenSample = null;

// A link counts as changed when its measured rate moves by this factor, and stays moved.
const LINK_CHANGE = 2;
const MOST_CAUSES = 8;

function linkEvents(samples) {
  const [known, events] = [new Map(), []];
  const rate = (sample, { from, to }) => sample?.links.find((link) => link.from == from && link.to == to)?.capacity_mbit ?? 0;
  const differs = (a, b) => a > b * LINK_CHANGE || b > a * LINK_CHANGE;
  samples.forEach((sample, index) => {
    for (const link of sample.links) if (!known.has(`${link.from} ${link.to}`)) known.set(`${link.from} ${link.to}`, { ...link });
    for (const link of known.values()) {
      const [was, now] = [link.capacity_mbit, rate(sample, link)];
      if (!differs(was, now) || !differs(was, rate(samples[index + 1] ?? sample, link))) continue;
      const change = now ? `${now < was ? "drops" : "rises"} from ${Math.round(was)} to ${Math.round(now)} Mb/s` : "is cut";
      events.push({ at_s: sample.at_s, kind: "fault", site: link.from, text: `the link to ${link.to} ${change}` });
      link.capacity_mbit = now;
    }
  });
  return events;
}

// The average slot's time, from submit to saved. Causes that cost next to nothing are told as one.
function accounts(job) {
  const lost = (losses) => sum(losses.map((loss) => loss.seconds));
  const named = job.losses.filter((loss) => loss.seconds >= job.elapsed_s / 200).slice(0, MOST_CAUSES);
  return [
    ["computing", Math.max(0, job.elapsed_s - lost(job.losses))],
    ...named.map((loss) => [loss.cause, loss.seconds]),
    ...(named.length < job.losses.length ? [["all else", lost(job.losses) - lost(named)]] : []),
  ];
}

function headline(job) {
  if (job.state != "running") return `${job.id}: ${job.state} after ${time(job.elapsed_s)}`;
  const forecast = job.forecast_s == null ? "" : `, ${time(job.forecast_s - job.elapsed_s)} to go`;
  return `${job.id}: ${job.computed} of ${job.chunks} chunks in ${time(job.elapsed_s)}${forecast}`;
}

function verdict(job) {
  if (job.error) return job.error;
  const limit = job.bottleneck_s ? `The bottleneck was ${job.bottleneck}, which cost ${time(job.bottleneck_s)}. ` : "";
  if (job.result_digest) return `${limit}Saved: ${job.result_bytes} bytes, BLAKE3 ${job.result_digest}`;
  if (job.state != "running") return limit;
  if (job.waiting_for) return `Waiting: ${job.waiting_for}.`;
  return job.bottleneck ? `The bottleneck is ${job.bottleneck}.` : "";
}

// A running job shows the links as they are. One that has ended can be replayed.
function showMap({ cluster, job }) {
  const samples = job && (job.state != "running" || !cluster) ? job.samples : [];
  element("replay").hidden = samples.length == 0;
  if (samples.length == 0) {
    const mbit = (rate) => rate.bytes_per_second / 125000;
    const links = (cluster?.network.links ?? []).map((link) => ({ ...link, used_mbit: mbit(link.used), capacity_mbit: mbit(link.capacity) }));
    return show("map", map(job?.sites.length ? job.sites : cluster?.sites ?? [], links));
  }
  const index = Math.min(chosenSample ?? (job.state == "running" ? Infinity : samples.length >> 1), samples.length - 1);
  Object.assign(element("moment"), { max: samples.length - 1, value: index });
  show("moment-text", `at ${time(samples[index].at_s)}`);
  const then = (site) => samples[index].sites.find((it) => it.site == site.site)?.busy_slots ?? 0;
  const sites = job.sites.map((site) => ({ ...site, busy_slots: then(site), slots: Math.max(site.slots, then(site)) }));
  show("map", map(sites, samples[index].links));
}

function showChunks(job) {
  show("chunks", chunkLanes(job));
  const slowest = job.slowest.toSorted((a, b) => b.took_s - a.took_s).slice(0, 3);
  const lagging = job.state == "running" ? job.lagging : [];
  show("slowest",
    slowest.length ? table(["slowest", "took", "at", "on"], slowest.map((it) => [`chunk ${it.chunk}`, time(it.took_s), it.site, it.host])) : "",
    lagging.length ? html("p", {}, `Still running, and may hold up the end: ${lagging.map((it) => `chunk ${it.chunk} at ${it.site}`).join(", ")}.`) : "");
}

// As it is now for a running job, and at its peak for one that has ended.
function showUse(job) {
  const running = job.state == "running";
  const shown = (samples, figure) => (running ? samples.slice(-1) : samples).toSorted((a, b) => figure(b) - figure(a))[0];
  const when = running ? "now" : "at most";
  show("use", table(["site", "slots", when, "memory", when], job.sites.map((site, index) => {
    const samples = samplesOf(job, site.site);
    const slots = Math.max(site.slots, ...samples.map((it) => it.busy_slots));
    const busy = running ? site.busy_slots : shown(samples, (it) => it.busy_slots)?.busy_slots ?? 0;
    const memory = shown(samples, (it) => it.memory.used_mib)?.memory;
    return [
      site.site,
      spark(job, samples, (it) => it.busy_slots / slots, colour(index)), `${busy} of ${slots}`,
      spark(job, samples, (it) => it.memory.used_mib / it.memory.total_mib, colour(index)),
      memory?.total_mib ? `${size(memory.used_mib * 2 ** 20)} of ${size(memory.total_mib * 2 ** 20)}` : "",
    ];
  })));
}

function showCaches(caches) {
  if (!caches?.sites) return show("caches", caches?.error ?? "");
  const held = ({ datasets }) => {
    const largest = datasets.toSorted((a, b) => b.bytes - a.bytes);
    const named = largest.slice(0, 2).map((it) => `${it.name?.split("/").at(-1) ?? `another user's ${it.kind}`} (${size(it.bytes)})`);
    return named.join(", ") + (largest.length > 2 ? ` and ${largest.length - 2} more` : "") || "nothing";
  };
  show("caches", table(["site", "", "used", "chunks", "holds"], caches.sites.map((it) => it.answered
    ? [it.site, bar(it.bytes / it.quota_bytes, "var(--busy)"), `${size(it.bytes)} of ${size(it.quota_bytes)}`, it.chunks, held(it)]
    : [it.site, "", "no answer", "", ""])));
}

function showMaking(made) {
  element("made-section").hidden = !made;
  if (!made) return;
  const digest = (text) => text?.slice(0, 32) ?? "not known";
  show("made", table(null, [
    ["command", made.command.join(" ")],
    ["input", digest(made.input)],
    ...Object.entries(made.files).map(([name, text]) => [name, digest(text)]),
    ...Object.entries(made.builds).map(([site, builds]) => [`the program at ${site}`, builds.map(digest).join(", ")]),
    ["sites", made.sites.join(", ")],
    ["core-hours", made.core_hours == null ? "not known" : `about ${made.core_hours.toPrecision(2)}`],
  ]));
}

function showJob(job) {
  const events = [...job.notes, ...linkEvents(job.samples)].sort((a, b) => a.at_s - b.at_s);
  const running = job.state == "running";
  show("headline", headline(job));
  show("bottleneck", verdict(job));
  show("sites", table(["site", "", "chunks", "of", "unsaved", "a chunk takes", running ? "forecast finish" : "finished"],
    job.sites.map((site, index) => [
      site.site, bar(site.chunks / site.planned, colour(index)), site.chunks, site.planned, site.unsaved,
      time(site.chunk_s), time(running ? site.forecast_s : site.finished_s),
    ])));
  show("timeline", timeline(job, events));
  showChunks(job);
  showUse(job);
  showMaking(job.made_from);
  show("events", events.length == 0 ? "Nothing has gone wrong." : table(null,
    events.reverse().map(({ at_s, kind, site, text }) => [time(at_s), site ?? "", html("span", { class: kind }, text)])));
  element("accounts-section").hidden = job.state != "done" || job.losses.length == 0;
  show("accounts", table(null, accounts(job).map(([what, seconds]) =>
    [what, bar(seconds / job.elapsed_s, "var(--busy)"), time(seconds), `${((100 * seconds) / job.elapsed_s).toFixed(1)}%`])));
}

// Only a report has these, since every daemon is asked for them.
function showTables(tables) {
  const section = ({ title, header, rows }) => html("section", { class: "wide" }, html("h2", {}, title), table(header, rows));
  document.querySelector("main").append(...tables.map(section));
}

function render() {
  const ids = state.cluster?.jobs.map((job) => job.id) ?? [];
  const picker = element("jobs");
  if (ids.join() != [...picker.options].map((option) => option.value).join()) show("jobs", ...ids.map((id) => html("option", {}, id)));
  Object.assign(picker, { hidden: ids.length < 2, value: state.job?.id });
  showMap(state);
  if (state.job) showJob(state.job);
  else show("headline", "You have no jobs.");
}

// A panel shows its own trouble.
const ask = (path) => fetch(path).then((response) => response.json()).catch((error) => ({ error: error.message }));

async function refreshCaches() {
  showCaches(await ask("caches"));
  setTimeout(refreshCaches, 5000);
}

async function refresh() {
  try {
    const response = await fetch(chosenJob ? `state?job=${encodeURIComponent(chosenJob)}` : "state");
    if (!response.ok) throw new Error(await response.text());
    state = await response.json();
    element("trouble").hidden = true;
    render();
  } catch (error) {
    Object.assign(element("trouble"), { hidden: false, textContent: `No news: ${error.message}` });
  }
  setTimeout(refresh, 1000);
}

element("jobs").onchange = (event) => ([chosenJob, chosenSample, element("shape").value] = [event.target.value, null, ""]);
element("transpose").onchange = (event) => {
  isTransposed = event.target.checked;
  showPicture(state.job);
};
element("moment").oninput = (event) => {
  chosenSample = Number(event.target.value);
  showMap(state);
};
if (FROZEN) {
  render();
  showPicture(FROZEN.job);
  showCaches(FROZEN.caches);
  showTables(FROZEN.tables);
  show("caches-title", "Caches, when this report was written");
} else {
  [refresh, refreshPicture, refreshCaches].forEach((begin) => begin());
}
