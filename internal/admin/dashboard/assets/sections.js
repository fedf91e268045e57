import { createBar, createChart, createElement, createNote, createTable, formatBytes, formatCount, formatDuration } from "./elements.js";
import { hasFailed } from "./racks.js";

const maxListedTransfers = 3;
const readTargetSeconds = 0.05;
const maxProblemCount = 5;
// lowSpaceFraction is the threshold of the alert RestripeSpaceLow.
const lowSpaceFraction = 0.1;

const formatRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;
const formatLatency = (seconds) => `${(1000 * seconds).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;
const formatTime = (text) => `${new Date(text).toISOString().slice(0, 16).replace("T", " ")} UTC`;
const formatTargets = (wave) => Object.entries(wave.targets).map(([cohort, profile]) => `${cohort} to ${profile}`).join(", ");

function createTile(title, value, isBad, note, ...children) {
  return createElement("div", "card", createElement("h2", "", title), createElement("p", isBad ? "figure bad" : "figure", value), createNote(note), ...children);
}

function createToleranceShares(status) {
  const shares = Object.entries(status.logical_bytes_by_fault_tolerance ?? {}).sort(([left], [right]) => left - right);
  return createElement("div", "cost", ...shares.flatMap(([tolerance, byteCount]) => [
    createElement("span", "note", tolerance < 0 ? "unreadable" : `survives ${tolerance}`),
    createBar(byteCount / status.logical_bytes || 0, "value"), createElement("span", "", formatBytes(byteCount))]));
}

function createRackToleranceNote({ logical_bytes_not_rack_tolerant: byteCount, logical_bytes_rack_vulnerable: vulnerableBytes }) {
  if (vulnerableBytes > byteCount) return createElement("p", "bad", `${formatBytes(vulnerableBytes)} not rack tolerant now`);
  return createElement("p", byteCount > 0 ? "bad" : "note", `${formatBytes(byteCount)} not rack tolerant`);
}

function createRackLossNotes({ after_rack_loss: loss }) {
  if (!loss || loss.min_fault_tolerance < 0) return [];
  if (loss.min_fault_tolerance > 0) return [createNote(`${formatCount(loss.min_fault_tolerance, "node")} after the loss of a rack`)];
  return [createElement("p", "advice", `${formatBytes(loss.logical_bytes_without_parity)} without parity if rack ${loss.worst_rack} is lost`)];
}

function createSpaceTile(freeBytes, capacityBytes) {
  return createTile("Free space", formatBytes(freeBytes), freeBytes < lowSpaceFraction * capacityBytes, `of ${formatBytes(capacityBytes)} on the nodes that are up`);
}

// createGapNotes marks a figure that is not current, or lacks a tablet.
function createGapNotes({ stale_tablet_count: staleCount, missing_tablet_count: missingCount, stale_seconds: staleSeconds }) {
  const notes = [];
  if (missingCount > 0) notes.push(`without ${formatCount(missingCount, "tablet")}`);
  if (staleCount > missingCount) {
    notes.push(`up to ${formatDuration(Math.ceil(staleSeconds))} old for ${formatCount(staleCount - missingCount, "tablet")}`);
  }
  return notes.map((note) => createElement("p", "advice", note));
}

// describeTolerance returns the figure and the note of its tile.
function describeTolerance(status) {
  const tolerance = formatCount(status.min_fault_tolerance, "node"), unavailableCount = status.unavailable_tablet_count;
  if (!status.fault_tolerance_known && status.min_fault_tolerance < 0) return ["unknown", "last known: some data was unreadable"];
  if (!status.fault_tolerance_known) return ["unknown", `${status.missing_tablet_count > 0 ? "at most" : "last known:"} ${tolerance}`];
  if (status.min_fault_tolerance >= 0) return [tolerance, "further losses that every object survives"];
  return ["Data unreadable", unavailableCount > 0 ? `${formatCount(unavailableCount, "metadata tablet")} unavailable` : "too many shards are missing"];
}

// createShardTolerances returns figures that describe only the shards. They would count the objects of an unavailable tablet as readable.
function createShardTolerances(status) {
  if (status.unavailable_tablet_count > 0) return [createNote("the tolerance of the shards is unknown")];
  return [createToleranceShares(status), createRackToleranceNote(status), ...createRackLossNotes(status)];
}

export function createSummary({ status, racks, free_bytes: freeBytes, capacity_bytes: capacityBytes }) {
  const nodes = racks.flatMap((rack) => rack.nodes), failedCount = nodes.filter(hasFailed).length, tolerance = status.min_fault_tolerance;
  const [toleranceFigure, toleranceNote] = describeTolerance(status);
  const isDataUnknown = status.missing_tablet_count > 0 && status.volume_count === 0;
  const overhead = status.logical_bytes > 0 ? `, ${(status.stored_bytes / status.logical_bytes).toFixed(2)}×` : "";
  return [
    createTile("Fault tolerance", toleranceFigure, tolerance < 1, toleranceNote, ...createShardTolerances(status), ...createGapNotes(status)),
    createTile("Nodes down", `${failedCount.toLocaleString("en")} of ${nodes.length.toLocaleString("en")}`, failedCount > 0,
      `${racks.filter((rack) => rack.down).length} of ${formatCount(racks.length, "rack")} down`),
    createTile("Data", isDataUnknown ? "unknown" : formatBytes(status.logical_bytes), false,
      isDataUnknown ? "" : `${formatBytes(status.stored_bytes)} stored${overhead}`, ...createGapNotes(status)),
    createSpaceTile(freeBytes, capacityBytes),
  ];
}

export function createProblems({ status }) {
  const problems = status.problems.map((line) => (status.unknowns.includes(line) ? `Unknown: ${line}` : line));
  // The first problem names the racks that are down, which explain the outages too.
  const causes = problems.splice(0, status.down_racks?.length > 0 ? 1 : 0);
  const lines = [...causes, ...status.outages, ...problems, ...status.warnings];
  if (lines.length === 0) return [];
  const shown = lines.length > maxProblemCount ? [...lines.slice(0, maxProblemCount), `and ${lines.length - maxProblemCount} more; see restripe status`] : lines;
  return [createElement("h2", "", "Problems"), createElement("ul", "", ...shown.map((line) => createElement("li", "", line)))];
}

function createCost(wave, title, key) {
  const rows = [["moved so far", wave.measured, "value"], ["minimum", wave.minimum, "reference"], ["full rewrite", wave.full_rewrite, "reference"]];
  const maximum = Math.max(...rows.map(([, traffic]) => traffic[key]));
  return createElement("div", "", createElement("h3", "", title), createElement("div", "cost", ...rows.flatMap(([label, traffic, className]) => [
    createElement("span", "note", label), createBar(traffic[key] / maximum, className), createElement("span", "", formatBytes(traffic[key]))])));
}

function describeTime(wave, remainingSeconds) {
  const duration = formatDuration(wave.duration_seconds);
  if (wave.state === "finished" || wave.state === "cancelled") return `ran for ${duration}`;
  if (wave.state === "waiting") return `${duration} elapsed; the window ${wave.window} opens at ${formatTime(wave.resumes_at)}`;
  return `${duration} elapsed, ${remainingSeconds === null ? "time left unknown" : `about ${formatDuration(remainingSeconds)} left`}`;
}

export function createWave({ status, history }) {
  const wave = status.conversion;
  if (!wave) return [createElement("h2", "", "Wave"), createNote("No conversion has been started.")];
  const fraction = wave.progress_fraction;
  return [
    createElement("div", "heading", createElement("h2", "", `Wave ${wave.wave_id}: ${formatTargets(wave)}`), createElement("span", `badge ${wave.state}`, wave.state)),
    createElement("div", "heading", createElement("p", "figure", formatPercent(fraction)), createElement("span", "", describeTime(wave, history.at(-1).remaining_seconds))),
    createBar(fraction, "value"),
    createNote(`${formatPercent(fraction)} of ${formatBytes(wave.logical_bytes)} done, ${formatCount(wave.remaining_volume_count, "volume")} remaining`),
    ...(wave.stale_seconds ? [createElement("p", "advice", `These figures are ${formatDuration(wave.stale_seconds)} old.`)] : []),
    ...wave.blocked.slice(0, maxProblemCount).map((blocked) => createElement("p", "bad", `Volume ${blocked.volume} is blocked: ${blocked.reason}`)),
    createElement("div", "columns costs",
      createCost(wave, "Network", "network_bytes"), createCost(wave, "Disk read", "disk_read_bytes"), createCost(wave, "Disk write", "disk_write_bytes")),
  ];
}

export function createEarlierWaves({ earlier_waves: waves }) {
  if (!waves?.length) return [];
  const rows = waves.map((wave) => [
    String(wave.wave_id), formatTime(wave.started_at), formatDuration(wave.duration_seconds), wave.state, formatTargets(wave),
    formatBytes(wave.converted_bytes), formatBytes(wave.measured.network_bytes), formatBytes(wave.minimum.network_bytes)]);
  return [
    createElement("h2", "", "Earlier waves"),
    createTable(["Wave", "Started", "Duration", "State", "Targets", "Converted", "Network", "Minimum"], rows),
  ];
}

export function createCharts({ status, history }) {
  const { conversion_bytes_per_second: rate, cap_bytes_per_second: cap, read_p99_seconds: latency, read_count: readCount } = history.at(-1);
  return [
    createTile("Conversion bandwidth", rate === null ? "–" : formatRate(rate), rate > cap,
      cap === null ? "no active wave" : `${formatPercent(rate / cap || 0)} of the cap of ${formatRate(cap)} (dashed)`,
      createChart(history, (point) => point.conversion_bytes_per_second, (point) => point.cap_bytes_per_second, formatRate)),
    createTile("Read p99, to first byte", latency === null ? "–" : formatLatency(latency), latency > readTargetSeconds,
      `${formatCount(readCount, "read")} in the last minute; ${formatLatency(readTargetSeconds)} dashed`,
      createChart(history, (point) => point.read_p99_seconds, () => readTargetSeconds, formatLatency)),
    createTile("Repair backlog", formatCount(status.repair_volume_count, "volume"), status.blocked_repair_count > 0,
      `awaiting repair or audit; ${status.blocked_repair_count} blocked`, ...createGapNotes(status),
      createChart(history, (point) => point.repair_volume_count, () => null, (count) => formatCount(count, "volume"))),
    createRangeTile(status),
  ];
}

function createRangeTile({ ranges, outbox }) {
  const transfers = ranges.transfers ?? [];
  const notes = transfers.slice(0, maxListedTransfers).map((transfer) =>
    `${transfer.bucket}: tablet ${transfer.source_tablet} to ${transfer.destination_tablet} (${transfer.reason}), ` +
    formatCount(transfer.moved_record_count, "record") + (transfer.failure ? `; delayed: ${transfer.failure}` : ""));
  if (ranges.hashed_bucket_count > 0) notes.push(`${formatCount(ranges.hashed_bucket_count, "hashed bucket")} to convert`);
  if (outbox.message_count > 0) notes.push(`${formatCount(outbox.message_count, "message")} in outboxes: ${outbox.reason}`);
  return createTile("Key ranges", formatCount(ranges.range_count, "range"), false,
    formatCount(transfers.length, "transfer"), ...notes.map((note) => createNote(note)));
}

function createProfileShares(cohort) {
  const shares = Object.entries(cohort.logical_bytes_by_profile ?? {}).flatMap(([profile, byteCount]) => [
    createElement("span", "note", profile), createBar(byteCount / cohort.logical_bytes, profile === cohort.policy ? "value" : "reference"),
    createElement("span", "", formatBytes(byteCount))]);
  return shares.length > 0 ? createElement("div", "cost", ...shares) : createNote("no data");
}

function createCohort(cohort) {
  const { rate, lower, upper, disk_days: diskDays } = cohort.uses_imported ? cohort.imported_failure_rate : cohort.own_failure_rate;
  const formatFailureRate = (value) => `${(100 * value).toFixed(1)}%`;
  // The interval of a cohort with few disk-days reaches beyond 100%.
  const failures = diskDays > 0 && upper < 1
    ? `${formatFailureRate(rate)} a year (${formatFailureRate(lower)} to ${formatFailureRate(upper)})` : "too little history";
  const { current, recommended, reason } = cohort.advice;
  return createElement("div", "",
    createElement("div", "heading", createElement("h3", "", cohort.name), createElement("span", "", `policy ${cohort.policy}`)),
    createNote(`${formatCount(cohort.up_node_count, "node")} up; failure rate: ${failures}`), createProfileShares(cohort),
    ...(recommended === current ? [] : [createElement("p", "advice", `Advice: convert to ${recommended}. ${reason}`)]));
}

export function createCohorts({ cohorts, cohort_error: error }) {
  const content = error ? createNote(`Unavailable: ${error}`) : createElement("div", "columns costs", ...(cohorts ?? []).map(createCohort));
  return [createElement("h2", "", "Cohorts by profile"), content];
}
