import { createBar, createElement, createNote, createTable, formatBytes, formatCount, formatDuration } from "./elements.js";

const headings = ["Customer and largest buckets", "Stored", "Versions", "Unfinished", "Quota", "Requests today", "Egress today"];

function createQuota({ quota_bytes: quotaBytes, logical_bytes: logicalBytes, part_bytes: partBytes }) {
  if (!quotaBytes) return "";
  const fraction = (logicalBytes + partBytes) / quotaBytes;
  return createElement("div", fraction >= 1 ? "bad" : "", `${Math.floor(100 * fraction)}% of ${formatBytes(quotaBytes)}`, createBar(fraction, "value"));
}

function createCells(name, figures) {
  return [name, formatBytes(figures.logical_bytes), figures.version_count.toLocaleString("en"), formatBytes(figures.part_bytes),
    createQuota(figures), figures.request_count.toLocaleString("en"), formatBytes(figures.egress_bytes)];
}

function createCustomerRows(customer) {
  const name = createElement("strong", customer.suspended ? "bad" : "", customer.suspended ? `${customer.name} (suspended)` : customer.name);
  return [createCells(name, customer), ...(customer.buckets ?? []).map((bucket) => createCells(createElement("span", "bucket", bucket.name), bucket))];
}

export function createUsage({ usage, usage_age_seconds: ageSeconds }) {
  const title = createElement("h2", "", "Usage"), customers = usage.largest_customers ?? [];
  if (usage.error && customers.length === 0) return [title, createNote(`Unknown: ${usage.error}`)];
  if (customers.length === 0) return [];
  const total = formatCount(usage.customer_count, "customer");
  const scope = customers.length < usage.customer_count ? `the largest ${customers.length} of ${total}; see restripe usage` : total;
  return [
    createElement("div", "heading", title, createNote(`${scope}; ${formatDuration(ageSeconds)} old`)),
    ...(usage.error ? [createElement("p", "advice", `These are the last complete figures: ${usage.error}`)] : []),
    createTable(headings, customers.flatMap(createCustomerRows)),
  ];
}
