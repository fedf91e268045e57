// Elements are built from DOM calls only. A string child always becomes a text node.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement("p", "note", text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("div", "table", createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row))));
}

// replaceContent keeps the scroll container of the section's table in the document, and so its scroll position.
export function replaceContent(section, children) {
  const scroller = section.querySelector(":scope > .table"), index = children.findIndex((child) => child.className === "table");
  if (!scroller || index < 0) return section.replaceChildren(...children);
  for (const child of [...section.children]) if (child !== scroller) child.remove();
  scroller.replaceChildren(...children[index].children);
  scroller.before(...children.slice(0, index));
  scroller.after(...children.slice(index + 1));
}

export function createBar(fraction, className) {
  const fill = createElement("div", className);
  fill.style.width = `${100 * Math.min(1, fraction || 0)}%`;
  return createElement("div", "bar", fill);
}

function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

// createChart plots getValue and, dashed, getLimit over the points' time. A null value leaves a gap.
export function createChart(points, getValue, getLimit, formatValue) {
  const startTime = Date.parse(points[0].time);
  const milliseconds = Date.parse(points.at(-1).time) - startTime;
  const maximum = Math.max(...points.flatMap((point) => [getValue(point) ?? 0, getLimit(point) ?? 0]));
  const createLine = (getY, className) => {
    let path = "";
    points.forEach((point, index) => {
      if (getY(point) === null) return;
      const command = index > 0 && getY(points[index - 1]) !== null ? "L" : "M";
      path += `${command}${(100 * (Date.parse(point.time) - startTime)) / (milliseconds || 1)} ${98 - (96 * getY(point)) / (maximum || 1)}`;
    });
    return createShape("path", { d: path, class: className });
  };
  const chart = createShape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" });
  chart.append(createLine(getLimit, "limit"), createLine(getValue, "value"));
  return createElement("div", "chart", chart, createElement("div", "heading note",
    createElement("span", "", `last ${formatDuration(milliseconds / 1000)}`), createElement("span", "", `0 to ${formatValue(maximum)}`)));
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(exponent === 0 || value >= 100 ? 0 : value >= 10 ? 1 : 2)} ${units[exponent]}`;
}

export function formatDuration(exactSeconds) {
  const seconds = Math.round(exactSeconds), minutes = Math.floor(seconds / 60), hours = Math.floor(minutes / 60);
  if (seconds < 60) return `${seconds} s`;
  if (minutes < 60) return `${minutes} min ${seconds % 60} s`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}
