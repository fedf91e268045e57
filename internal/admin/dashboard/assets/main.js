import { formatDuration, replaceContent } from "./elements.js";
import { createRackSection } from "./racks.js";
import { createCharts, createCohorts, createEarlierWaves, createProblems, createSummary, createWave } from "./sections.js";
import { createUsage } from "./usage.js";

const refreshMilliseconds = 1000;
const fetchTimeoutMilliseconds = 5000;
// Data is stale once it is this much older than the interval between polls.
const staleMarginSeconds = 5;
const tokenKey = "token";
const sections = {
  summary: createSummary, problems: createProblems, wave: createWave, charts: createCharts, cohorts: createCohorts, waves: createEarlierWaves,
  usage: createUsage,
};

const getElement = (id) => document.getElementById(id);

// snapshot is the latest that has data, and receivedAt is the time of its arrival.
let snapshot = null, receivedAt = 0;

function renderRacks() {
  replaceContent(getElement("racks"), createRackSection(snapshot.racks, getElement("filter").value.trim().toLowerCase()));
}

function acceptSnapshot(received) {
  const isNew = received.observed_at !== snapshot?.observed_at;
  [snapshot, receivedAt] = [received, Date.now()];
  if (!isNew) return;
  for (const [id, createSection] of Object.entries(sections)) replaceContent(getElement(id), createSection(snapshot));
  renderRacks();
}

// renderFreshness takes the reason why there is no current data, or "".
function renderFreshness(failure) {
  const ageSeconds = snapshot && snapshot.age_seconds + (Date.now() - receivedAt) / 1000;
  const isLate = snapshot && ageSeconds > snapshot.interval_seconds + staleMarginSeconds;
  const reason = failure || (isLate ? "The cluster is slow to answer." : "");
  const label = reason || !snapshot ? "stale" : snapshot.status.health;
  Object.assign(getElement("banner"), { hidden: !reason, textContent: snapshot ? `The data below is ${formatDuration(ageSeconds)} old. ${reason}` : reason });
  Object.assign(getElement("health"), { hidden: !snapshot, className: reason ? "badge" : `badge ${label}`, textContent: label });
  Object.assign(getElement("content"), { hidden: !snapshot, className: reason ? "stale" : "" });
  getElement("age").textContent = snapshot ? `updated ${formatDuration(ageSeconds)} ago` : "";
}

// fetchSnapshot returns the argument of renderFreshness.
async function fetchSnapshot(token) {
  let received;
  try {
    const response = await fetch("api/snapshot", {
      headers: { Authorization: `Bearer ${token.replace(/[^!-~]/g, "?")}` }, signal: AbortSignal.timeout(fetchTimeoutMilliseconds),
    });
    if (response.status === 401) {
      sessionStorage.removeItem(tokenKey);
      snapshot = null;
      return "The token is wrong.";
    }
    received = await response.json();
  } catch (error) {
    return `The dashboard's server is unreachable: ${error.message}`;
  }
  if (received.status) acceptSnapshot(received);
  if (received.error) return `The cluster is unreachable: ${received.error}`;
  return received.status ? "" : "Waiting for the cluster's first answer.";
}

async function refreshPage() {
  acceptLinkToken();
  const token = sessionStorage.getItem(tokenKey);
  if (token) renderFreshness(await fetchSnapshot(token));
  getElement("login").hidden = Boolean(sessionStorage.getItem(tokenKey));
  setTimeout(refreshPage, refreshMilliseconds);
}

// The token of a link moves out of the address bar. A fragment is never sent to the server.
function acceptLinkToken() {
  const prefix = "#token=";
  if (!location.hash.startsWith(prefix)) return;
  sessionStorage.setItem(tokenKey, location.hash.slice(prefix.length));
  history.replaceState(null, "", location.pathname);
}

getElement("filter").addEventListener("input", renderRacks);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(tokenKey, getElement("token").value.trim());
  event.target.reset();
});
refreshPage();
