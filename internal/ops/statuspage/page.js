// Everything from the server is set as text, never as markup.
const byId = (id) => document.getElementById(id);
const element = (tag, ...children) => {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
};

// fill redraws only on a change, so that text can be selected.
const drawn = new Map();
function fill(id, data, draw) {
  const key = JSON.stringify(data);
  if (drawn.get(id) !== key) byId(id).replaceChildren(...(data ?? []).map(draw));
  drawn.set(id, key);
}

const note = ({ Tone, Text }) => Object.assign(element("p", Text), { className: Tone });
const row = (tag, cells) => element("tr", ...cells.map((cell) => element(tag, cell)));
const table = ({ Title, Columns, Rows }) =>
  element("section", element("h2", Title), element("table", row("th", Columns), ...Rows.map((cells) => row("td", cells))));

const plots = new Map();
function showCharts(charts) {
  for (const { holder } of plots.values()) holder.hidden = true;
  charts.forEach((chart, order) => {
    if (!plots.has(chart.title)) {
      const holder = byId("charts").appendChild(element("div"));
      plots.set(chart.title, { holder, redraw: ebbChart(holder, chart) });
    }
    const { holder, redraw } = plots.get(chart.title);
    holder.hidden = false;
    holder.style.order = order;
    redraw(chart);
  });
}

async function refresh() {
  try {
    const reply = await fetch("live.json", { signal: AbortSignal.timeout(3000) });
    if (!reply.ok) throw new Error(reply.statusText);
    const live = await reply.json();
    fill("notes", live.Notes, note);
    fill("tables", live.Tables, table);
    byId("cluster").textContent = live.Cluster;
    showCharts(live.Charts ?? []);
    document.body.className = "";
  } catch (error) {
    fill("notes", [{ Tone: "bad", Text: `This server does not answer, so the figures below are old (${error.message}).` }], note);
    document.body.className = "stale";
  }
  setTimeout(refresh, 1000);
}
refresh();
