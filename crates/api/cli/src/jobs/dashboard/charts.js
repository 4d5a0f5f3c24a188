// Pieces of the page, each a function from data to elements. Text is never parsed as markup.

const COLOURS = ["#2f7fd1", "#e0762b", "#2e9e63", "#c94f8c", "#8a7d1f", "#19a0ad", "#7a4fc9", "#66727f"];
// Further hues are a golden angle apart, so that no two sites share one.
const colour = (index) => COLOURS[index] ?? `hsl(${(index * 137.5) % 360} 60% 42%)`;
// With more sites than this, a map has room only for dots, and for the rates of full links.
const FEW_SITES = 10;
const sum = (values) => values.reduce((a, b) => a + b, 0);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children.flat(Infinity).filter((child) => child != null));
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function time(seconds) {
  if (seconds == null) return "";
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  const whole = Math.round(seconds);
  return `${Math.floor(whole / 60)} min ${whole % 60} s`;
}

const table = (heads, rows) =>
  html("table", {},
    heads && html("tr", {}, heads.map((head) => html("th", {}, head))),
    rows.map((row) => html("tr", {}, row.map((cell) => html("td", {}, cell)))));

const bar = (part, paint) =>
  html("div", { class: "bar" }, html("div", { style: `width:${100 * Math.min(1, part || 0)}%;background:${paint}` }));

// Sites stand on a circle. A link's width is its measured rate, and the coloured core its use, in
// its busier direction.
function map(sites, links) {
  const isCrowded = sites.length > FEW_SITES;
  const place = Object.fromEntries(sites.map(({ site }, index) => {
    const angle = (2 * Math.PI * index) / sites.length - Math.PI / 2;
    return [site, [320 + (isCrowded ? 215 : 255) * Math.cos(angle), 235 + 190 * Math.sin(angle)]];
  }));
  const back = (link) => links.find((other) => other.from == link.to && other.to == link.from);
  const busier = (link, other) => !other || link.used_mbit > other.used_mbit || (link.used_mbit == other.used_mbit && link.from < link.to);
  const shown = links.filter((link) => place[link.from] && place[link.to] && busier(link, back(link)));
  const widest = Math.max(1, ...shown.map((link) => link.capacity_mbit));
  const drawn = shown.map((link) => lane(link, place[link.from], place[link.to], widest, isCrowded));
  return svg("svg", { viewBox: "0 0 640 490", role: "img", "aria-label": "Map of sites and links" },
    drawn.map(([lines]) => lines), drawn.map(([, label]) => label),
    sites.map((site, index) => (isCrowded ? dot : town)(site, place[site.site], colour(index))),
    svg("text", { x: 0, y: 486 }, "Mb/s used / measured. Orange links are full."));
}

function lane({ from, to, used_mbit, capacity_mbit }, [x1, y1], [x2, y2], widest, isCrowded) {
  const use = Math.min(1, used_mbit / Math.max(capacity_mbit, 1));
  const width = 2 + (isCrowded ? 6 : 16) * Math.sqrt(capacity_mbit / widest);
  const paint = use > 0.85 ? "var(--full)" : "var(--busy)";
  const along = (part) => [x1 + (x2 - x1) * part, y1 + (y2 - y1) * part];
  const [[x, y], [tipX, tipY]] = [along(0.38), along(0.74)];
  const turn = `translate(${tipX} ${tipY}) rotate(${(Math.atan2(y2 - y1, x2 - x1) * 180) / Math.PI})`;
  const rates = `${Math.round(used_mbit)} / ${Math.round(capacity_mbit)}`;
  return [
    svg("g", { class: "link" }, svg("title", {}, `${from} to ${to}: ${rates} Mb/s`),
      svg("line", { x1, y1, x2, y2, stroke: "var(--line)", "stroke-width": width }),
      svg("line", { x1, y1, x2, y2, stroke: paint, "stroke-width": width * use }),
      use > 0.05 ? svg("path", { d: "M-7 -7 L7 0 L-7 7 Z", fill: paint, stroke: "white", transform: turn }) : null),
    isCrowded && use <= 0.85 ? null : svg("text", { x, y: y + 4, class: "rate" }, rates),
  ];
}

function town({ site, slots, busy_slots }, [x, y], paint) {
  return svg("g", { class: "site", "text-anchor": "middle" },
    svg("circle", { cx: x, cy: y, r: 38, fill: "white", stroke: slots ? paint : "var(--fault)", "stroke-width": 4, "stroke-dasharray": slots ? "none" : "5 4" }),
    svg("text", { x, y: y - 1, class: "name" }, site),
    svg("text", { x, y: y + 14 }, busy_slots == null ? `${slots} slots` : `${busy_slots} / ${slots}`));
}

// A site on a crowded map, with its name on the side that faces away from the middle.
function dot({ site, slots, busy_slots }, [x, y], paint) {
  const [across, down] = [(x - 320) / 215, (y - 235) / 190];
  const anchor = Math.abs(across) < 0.1 ? "middle" : across > 0 ? "start" : "end";
  return svg("g", { class: "site" }, svg("title", {}, busy_slots == null ? `${slots} slots` : `${busy_slots} of ${slots} slots`),
    svg("circle", { cx: x, cy: y, r: 8, fill: slots ? paint : "white", stroke: slots ? "white" : "var(--fault)", "stroke-width": 2 }),
    svg("text", { x: x + 13 * across, y: y + 4 + 18 * down, class: "name", "text-anchor": anchor }, site));
}

// Solid lines are the chunks that each site has computed; dashed ones are what the plan expects of
// it in all, so they show work moving.
function timeline(job, events) {
  const [left, right, top, bottom] = [50, 630, 14, 196];
  const end = Math.max(job.elapsed_s, job.forecast_s ?? 0, 1e-3);
  const most = Math.max(1, ...job.samples.flatMap((sample) => sample.sites.map((site) => site.planned)));
  const x = (seconds) => left + ((right - left) * Math.min(seconds, end)) / end;
  const y = (chunks) => bottom - ((bottom - top) * chunks) / most;
  const curve = (site, key, paint, dashes) => {
    const samples = [...job.samples, { at_s: job.elapsed_s, sites: job.sites }];
    const points = samples.flatMap(({ at_s, sites }) => sites.filter((it) => it.site == site).map((it) => `${x(at_s)},${y(it[key])}`));
    return svg("polyline", { points: points.join(" "), fill: "none", stroke: paint, "stroke-width": dashes ? 1 : 2, "stroke-dasharray": dashes ?? "none" });
  };
  const mark = ({ at_s, kind, site, text }) =>
    svg("g", { class: kind }, svg("title", {}, `${time(at_s)} ${site ?? ""}: ${text}`),
      kind == "fault" ? svg("line", { x1: x(at_s), x2: x(at_s), y1: top, y2: bottom, opacity: 0.35 }) : null,
      svg("circle", { cx: x(at_s), cy: bottom, r: 4 }));
  return svg("svg", { viewBox: "0 0 640 220", role: "img", "aria-label": "Timeline" },
    [0, 0.5, 1].map((part) => [
      svg("line", { x1: left, x2: right, y1: y(most * part), y2: y(most * part), stroke: "var(--line)" }),
      svg("text", { x: left - 6, y: y(most * part) + 4, "text-anchor": "end" }, Math.round(most * part)),
      svg("text", { x: x(end * part), y: 216, "text-anchor": ["start", "middle", "end"][2 * part] }, time(end * part)),
    ]),
    job.sites.map(({ site }, index) => [curve(site, "planned", colour(index), "4 3"), curve(site, "chunks", colour(index))]),
    events.filter((event) => event.kind != "output").map(mark));
}

function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

// One site's entries in the job's samples, each with its time.
const samplesOf = (job, name) =>
  job.samples.flatMap(({ at_s, sites }) => sites.filter((it) => it.site == name).map((it) => ({ ...it, at_s })));

// A lane for each site. The area is the rate at which its chunks end, and the bars are its slowest chunks.
function chunkLanes(job) {
  const [left, right, laneHeight, areaHeight] = [76, 630, 62, 20];
  const end = Math.max(job.elapsed_s, 1e-3);
  const x = (seconds) => left + ((right - left) * Math.min(Math.max(seconds, 0), end)) / end;
  const stretches = job.sites.map((site) => {
    const points = [{ at_s: 0, chunks: 0 }, ...samplesOf(job, site.site), { at_s: end, chunks: site.chunks }];
    // Few enough that one chunk's end is not a spike.
    const step = Math.ceil(points.length / 40);
    const kept = points.filter((_, index) => index % step == 0 && end - points[index].at_s > end / 80).concat(points.at(-1));
    return kept.slice(1).map((to, index) => ({ from_s: kept[index].at_s, to_s: to.at_s, chunks: Math.max(0, to.chunks - kept[index].chunks) }));
  });
  const rate = ({ from_s, to_s, chunks }) => chunks / Math.max(to_s - from_s, end / 80);
  const fastest = Math.max(1e-9, ...stretches.flat().map(rate));
  const lane = ({ site }, index) => {
    const floor = index * laneHeight + areaHeight + 2;
    const area = (it) => svg("rect", {
      x: x(it.from_s), width: x(it.to_s) - x(it.from_s), y: floor - (areaHeight * rate(it)) / fastest,
      height: (areaHeight * rate(it)) / fastest, fill: colour(index), opacity: 0.45,
    }, svg("title", {}, `${it.chunks} chunks from ${time(it.from_s)} to ${time(it.to_s)}`));
    const slow = ({ chunk, host, took_s, ended_s }, row) => {
      const [from, to, y] = [x(ended_s - took_s), x(ended_s), floor + 4 + 12 * row];
      const label = to < right - 90 ? { x: to + 4 } : from > left + 90 ? { x: from - 4, "text-anchor": "end" } : { x: from + 4 };
      return svg("g", { class: "slow" }, svg("title", {}, `chunk ${chunk} took ${time(took_s)} on ${host}`),
        svg("rect", { x: from, y, width: Math.max(to - from, 2), height: 8, rx: 2, fill: colour(index) }),
        svg("text", { ...label, y: y + 8, class: "label" }, `chunk ${chunk}`));
    };
    return svg("g", { class: "lane" },
      svg("text", { x: 0, y: floor + 4, class: "name" }, site),
      svg("line", { x1: left, x2: right, y1: floor, y2: floor, stroke: "var(--line)" }),
      stretches[index].filter((it) => it.chunks).map(area), job.slowest.filter((it) => it.site == site).map(slow));
  };
  const bottom = job.sites.length * laneHeight + 14;
  return svg("svg", { viewBox: `0 0 640 ${bottom + 20}`, role: "img", "aria-label": "Chunks by site" },
    job.sites.map(lane),
    [0, 0.5, 1].map((part) => svg("text", { x: x(end * part), y: bottom, "text-anchor": ["start", "middle", "end"][2 * part] }, time(end * part))),
    svg("text", { x: 0, y: bottom + 16 }, "Above each line: the rate at which chunks end. Below it: the site's slowest chunks."));
}

// A part, from 0 to 1, over the job's time.
function spark(job, samples, part, paint) {
  const x = ({ at_s }) => (100 * at_s) / Math.max(job.elapsed_s, 1e-3);
  const points = samples.map((it) => `${x(it)},${1 - Math.min(1, part(it) || 0)}`);
  const outline = samples.length ? `${x(samples[0])},1 ${points.join(" ")} ${x(samples.at(-1))},1` : "";
  return svg("svg", { class: "spark", viewBox: "0 0 100 1", preserveAspectRatio: "none" }, svg("polygon", { points: outline, fill: paint }));
}
