// Everything from a kernel enters the page through `append` or an attribute, never as markup.

const KERNEL_ROWS = 10;
const MOST_NAMED_KERNELS = 36;
const PERIOD_MS = 2000;

// Worst first. The mark carries the state for readers who cannot tell the colours apart.
const KERNEL_STATES = {
  down: { tone: "bad", mark: "×" },
  fenced: { tone: "bad", mark: "×" },
  unconfirmed: { tone: "bad", mark: "×" },
  critical: { tone: "bad", mark: "×" },
  attention: { tone: "warn", mark: "!" },
  running: { tone: "good", mark: "" },
};
const LINK_TONES = { "given up": "bad", cut: "bad", up: "good" };
const COPY_TONES = { away: "bad", sick: "bad", rejoining: "warn", leader: "good", follower: "good" };

const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((total, number) => (number === null ? total : total + number), null);
const count = (number) => (number === null ? "–" : number.toLocaleString("en"));
const short = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 2 }).format;
const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
const wait = (ms) => (ms === null ? "–" : `${count(ms)} ms`);

function age(seconds) {
  if (seconds === null) return "–";
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

function size(bytes) {
  const power = Math.min(3, Math.floor(Math.log2(bytes || 1) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const badge = (tone, text) => html("span", { class: `badge ${tone ?? ""}` }, text);
const kernelLink = (view, index) => html("a", { href: `#${index}` }, view.kernels[index].name);

// Replaces only what changed, so that focus, a tooltip or a selection survives a refresh.
function update(parent, nodes) {
  nodes.forEach((node, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

// Each column is a heading, a class and a function from a row to its cell.
function drawTable(id, columns, rows, whenEmpty) {
  const line = (tag, content) =>
    html("tr", {}, ...columns.map(([heading, kind, cell]) => html(tag, { class: kind }, content(heading, cell))));
  const lines = [line("th", (heading) => heading), ...rows.map((row) => line("td", (_, cell) => cell(row)))];
  update(byId(id), rows.length ? lines : [html("caption", { class: "empty" }, whenEmpty)]);
}

function drawTotals(view, kernels) {
  const within = (...states) => kernels.filter(({ state }) => states.includes(state)).length;
  const [running, critical] = [within("running", "attention", "critical"), within("critical")];
  const totals = [
    ["Kernels running", `${count(running)} of ${count(kernels.length)}`, running < kernels.length],
    ["Critical", count(critical), critical > 0],
    ["Cut links", count(view.cut_link_count), view.cut_link_count > 0],
    ["Entries in outboxes", count(sum(kernels.map((kernel) => kernel.outbox)))],
    ["Open promises", count(sum(kernels.map((kernel) => kernel.open_promises)))],
    ["p99 wait", wait(view.p99_history.at(-1)[1])],
    ["Oldest promise", age(view.promises[0]?.age_s ?? null)],
  ];
  const tile = ([name, value, trouble]) =>
    html("div", { class: trouble ? "trouble" : "" }, html("dt", {}, name), html("dd", {}, value));
  update(byId("totals"), totals.map(tile));
}

function drawMap(view) {
  const named = view.kernels.length <= MOST_NAMED_KERNELS;
  const cell = ({ name, state }, index) => {
    const { tone, mark } = KERNEL_STATES[state];
    const attributes = { href: `#${index}`, class: tone, title: `${name}: ${state}` };
    if (index === view.selected) attributes["aria-current"] = "true";
    return html("a", attributes, named ? `${mark} ${name}` : mark);
  };
  byId("map").classList.toggle("named", named);
  update(byId("map"), view.kernels.map(cell));
  const legend = Object.entries(KERNEL_STATES).flatMap(([state, { tone, mark }]) => {
    const kernels = view.kernels.filter((kernel) => kernel.state === state).length;
    return kernels ? [html("span", { class: tone }, mark), new Text(`${count(kernels)} ${state}`)] : [];
  });
  update(byId("legend"), legend);
}

function drawChart(id, history) {
  const chart = byId(id);
  const { width, height } = chart.getBoundingClientRect();
  const [left, right, top, bottom] = [48, width - 4, 8, height - 22];
  const last = history.at(-1)[0];
  const first = Math.min(history[0][0], last - 30_000);
  const most = Math.max(4, ...history.map(([, value]) => value ?? 0));
  const decade = 10 ** Math.floor(Math.log10(most / 4));
  const step = decade * [1, 2, 5, 10].find((factor) => factor * decade * 4 >= most);
  const x = (time) => left + ((time - first) / (last - first)) * (right - left);
  const y = (value) => bottom - (value / (4 * step)) * (bottom - top);

  const grid = [0, 1, 2, 3, 4].flatMap((mark) => [
    svg("line", { x1: left, x2: right, y1: y(mark * step), y2: y(mark * step) }),
    svg("text", { x: left - 6, y: y(mark * step) + 4, "text-anchor": "end" }, short(mark * step)),
  ]);
  const times = [[first, "start"], [(first + last) / 2, "middle"], [last, "end"]].map(([time, anchor]) =>
    svg("text", { x: x(time), y: height - 4, "text-anchor": anchor }, clock(time)),
  );
  // The line breaks where there is no figure. A lone figure is often the worst, so it gets a dot.
  const has = (place) => (history[place]?.[1] ?? null) !== null;
  const steps = history.map(([time, value], place) =>
    has(place) ? `${has(place - 1) ? "L" : "M"}${x(time)},${y(value)}` : "",
  );
  const dots = history
    .filter((_, place) => has(place) && !has(place - 1) && !has(place + 1))
    .map(([time, value]) => svg("circle", { cx: x(time), cy: y(value), r: 3.5 }));
  update(chart, [...grid, ...times, svg("path", { d: steps.join("") }), ...dots]);
}

function drawKernels(view, kernels) {
  const wanted = byId("filter").value.trim().toLowerCase();
  const named = (kernel) => kernel.name.toLowerCase().includes(wanted);
  const rank = (kernel) => Object.keys(KERNEL_STATES).indexOf(kernel.state);
  const found = (wanted ? view.kernels.filter(named) : kernels).toSorted(
    (a, b) => rank(a) - rank(b) || b.outbox - a.outbox || b.oldest_s - a.oldest_s,
  );
  const rows = found.slice(0, KERNEL_ROWS);
  byId("kernel-count").textContent = `${count(rows.length)} of ${count(found.length)}`;
  const columns = [
    ["Kernel", "", (kernel) => kernelLink(view, view.kernels.indexOf(kernel))],
    ["State", "", (kernel) => badge(KERNEL_STATES[kernel.state].tone, kernel.state)],
    ["Sound copies", "number", (kernel) => kernel.copies?.join(" of ") ?? "–"],
    ["Outbox", "number", (kernel) => count(kernel.outbox)],
    ["Open promises", "number", (kernel) => count(kernel.open_promises)],
    ["Oldest", "number", (kernel) => age(kernel.oldest_s)],
    ["Notes", "prose", (kernel) => kernel.notes.join("; ")],
  ];
  drawTable("kernels", columns, rows, "No kernel has that name.");
}

function drawCopies(view) {
  byId("copies").parentNode.hidden = !view.copy_count;
  byId("copy-count").textContent = `${count(view.copies.length)} of ${count(view.copy_count)}`;
  const columns = [
    ["Kernel", "", (copy) => kernelLink(view, copy.kernel)],
    ["Copy", "number", (copy) => count(copy.number)],
    ["State", "", (copy) => badge(COPY_TONES[copy.state], copy.state)],
    ["Entries behind", "number", (copy) => count(copy.behind)],
    ["Trouble", "prose", (copy) => copy.trouble ?? ""],
  ];
  drawTable("copies", columns, view.copies, "");
}

function drawLinks(view) {
  byId("link-count").textContent = `${count(view.links.length)} of ${count(view.link_count)}, counted at each end`;
  const columns = [
    ["From", "", (link) => kernelLink(view, link.kernel)],
    ["To", "", (link) => link.peer],
    ["State", "", (link) => badge(LINK_TONES[link.state], link.state)],
    ["Outbox", "number", (link) => count(link.outbox)],
    ["Size", "number", (link) => size(link.outbox_bytes)],
    ["Awaited", "number", (link) => count(link.awaited)],
    ["References", "number", (link) => count(link.references)],
    ["Last error", "prose", (link) => link.error ?? ""],
  ];
  drawTable("links", columns, view.links, "No links to show.");
}

function drawPromises(view) {
  const columns = [
    ["Age", "number", (promise) => age(promise.age_s)],
    ["Kernel", "", (promise) => kernelLink(view, promise.kernel)],
    ["Promise", "number", (promise) => promise.id],
    ["Vat", "", (promise) => promise.vat ?? ""],
    ["Peer", "", (promise) => promise.peer ?? ""],
    ["Waits for", "prose", (promise) => promise.waits_for],
  ];
  drawTable("promises", columns, view.promises, "No open promises to show.");
}

let latest = null;

function draw() {
  if (!latest?.history.length) return;
  const whole = latest.selected === null;
  const kernels = whole ? latest.kernels : [latest.kernels[latest.selected]];
  byId("scope").textContent = whole && kernels.length > 1 ? "network" : `kernel ${kernels[0].name}`;
  byId("back").hidden = whole;
  drawTotals(latest, kernels);
  drawMap(latest);
  drawChart("chart", latest.history);
  drawChart("waits", latest.p99_history);
  drawKernels(latest, kernels);
  drawCopies(latest);
  drawLinks(latest);
  drawPromises(latest);
}

async function refresh() {
  const asked = location.hash;
  let answered = true;
  try {
    const url = `state.json?kernel=${encodeURIComponent(asked.slice(1))}`;
    const view = await (await fetch(url, { signal: AbortSignal.timeout(2 * PERIOD_MS) })).json();
    if (asked !== location.hash) return;
    latest = view;
  } catch {
    answered = false;
  }
  const sampled = latest?.history.at(-1)?.[0];
  const when = sampled ? `Sampled at ${clock(sampled)}` : "Waiting for the first sample…";
  byId("updated").textContent = answered ? when : `The dashboard is not answering. ${when}`;
  document.body.classList.toggle("stale", !answered);
  draw();
}

addEventListener("hashchange", refresh);
addEventListener("resize", draw);
byId("filter").addEventListener("input", draw);
setInterval(refresh, PERIOD_MS);
refresh();
