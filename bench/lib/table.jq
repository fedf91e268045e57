# Formats the array of results that measure.sh records.

def gibibyte: 1073741824;
def round_to($digit_count): pow(10; $digit_count) as $scale | . * $scale | round / $scale | tostring;
def format_number: if . >= 100 then round_to(0) elif . >= 10 then round_to(1) else round_to(2) end;
def pad_to($width): . + (" " * ($width - length) // "");

# Aligns an array of rows.
def format_table:
  (transpose | map(map(length) | max + 2)) as $widths
  | .[] | [to_entries[] | .key as $column | .value | pad_to($widths[$column])] | add | sub(" +$"; "");

def list_systems: reduce .[].system as $system ([]; if index([$system]) then . else . + [$system] end);

# Prints a title and one row per system, with the cells that format_cells gives for each of $names.
def format_section($title; $header; $names; format_cells):
  map(select(.name | IN($names[]))) | select(length > 0) | . as $results
  | $title,
    ([[""] + $header] + [list_systems[] as $system | [$system] + [
      $names[] as $name | (first($results[] | select(.system == $system and .name == $name)) // null)
      | if . then format_cells else "failed" end
    ]] | format_table);

def format_throughput:
  (if .name | endswith(" 4") then [.count / .seconds, .cpu_seconds / .count * 1000]
   else [.bytes / 1048576 / .seconds, .cpu_seconds / .bytes * gibibyte] end | map(format_number))
  as [$rate, $cost] | "\($rate) (\($cost))" + (if .refusal_count > 0 then "!" else "" end);

def format_ratios($bytes): [.read_bytes, .write_bytes, .network_bytes] | map(. / $bytes | round_to(2)) | join("/");

def format_conversion:
  .bytes as $bytes
  | "\($bytes / gibibyte / .seconds | format_number) (\(.cpu_seconds / $bytes * gibibyte | format_number))",
    format_ratios($bytes);

# Per logical byte, a nested split reads 1/2 and writes 1/4 on the one disk, in turn or at once, and sends 2/3. A merge unlinks 1/4.
def format_limits:
  def format_rate: . / gibibyte | format_number;
  ([([1 / (1 / 2 / .read + 1 / 4 / .write), .mixed] | max), .network * 3 / 2] | min) as $split
  | "Limits, GiB/s: disk write \(.write | format_rate), read \(.read | format_rate), unlink \(.unlink | format_rate), loopback \(.network | format_rate); 4K syncs/s \(.sync | round)",
    "Rooflines, logical GiB/s: merge \(.unlink * 4 | format_rate), split \($split | format_rate)";

# Prints a title and one row per result whose name matches $pattern. format_cells gives the cells after the system.
def format_rows($title; $header; $pattern; format_cells):
  map(select(.name | test($pattern))) | select(length > 0)
  | $title, ([[""] + $header] + map([.system, (format_cells | if type == "number" then format_number else . // "miss" end)]) | format_table);

def format_percent: "\(. * 100 | round_to(1))%";
def list_totals: [.measurements[] | select(.size_class == "all")];

def format_cap:
  .cap as $cap | .seconds as $seconds
  | $cap / 1048576,
    (.sent, .received, .idle.sent + .idle.received | map(.max_bytes_in_second) | max / $cap | format_percent),
    (.sent + .received | map(.max_bytes_per_second) | max / $cap | format_percent),
    $seconds,
    ((.sent | map(.bytes) | add / length), (.sent + .received | map(.bytes) | max) | . / $cap / $seconds | format_percent);

def format_shape($results):
  . as $result | (.bytes / .seconds) as $rate
  | first(($results[] | select(.system == $result.system and .name == "large " + ($result.name | split(" ")[1]))), null) as $large
  | .name, .bytes / 1048576, .seconds, $rate / gibibyte, (if $large then $rate / $large.bytes * $large.seconds else "" end), format_ratios(.bytes);

# Per lost byte, a repair of 12+3 reads 12, sends 12 and writes 1.
def format_repair($limits):
  .bytes / 1048576, .seconds,
  (if $limits then (.bytes * ([12 / $limits.read + 1 / $limits.write, 12 / $limits.network] | max)) as $roofline
   | $roofline, ($roofline / .seconds | format_percent) else "", "" end),
  format_ratios(.bytes), .cpu_seconds;

def format_latency:
  (.name | ltrimstr("latency ")), .rate,
  (list_totals | (.[] | select(.operation == "get") | .p50_ms, .p99_ms), (map(.max_ms) | max)),
  .refusal_count, .start_delay_p99_ms,
  (if .waves then [("merge", "split", "failed") as $word | .waves | map(select(. == $word)) | length] | join("/") else "" end),
  (if .wave_rate then .wave_rate / 1048576 else "" end);

def format_memory:
  (.name | ltrimstr("memory ")), .gateway, .metadata, .storage,
  (if .rate then "\(.rate) op/s offered, \(list_totals | map(.operations_per_second) | add | round) served, \(.refusal_count) refused" else "" end);

. as $results | first((.[] | select(.name == "limits")), null) as $limits |
($limits | values | format_limits),
format_section("4K: op/s (server CPU ms/op); 1M, 16M: MiB/s (server CPU s/GiB); ! had refusals";
  ["PUT 4K", "PUT 1M", "PUT 16M", "GET 4K", "GET 1M", "GET 16M"];
  ["put 4", "put 1024", "put 16384", "get 4", "get 1024", "get 16384"]; format_throughput),
format_section("Logical GiB/s (server CPU s/GiB); disk read/disk write/network per logical byte";
  ["merge", "bytes", "split", "bytes"]; ["merge", "split"]; format_conversion),
format_rows("Capped split: highest 1 s window of any node, as a share of the cap; speed as a share of each bound";
  ["cap MiB/s", "sent", "received", "idle", "just over 1 s", "seconds", "even bound", "busiest node bound"]; "^cap$"; format_cap),
format_rows("Shapes, per live byte"; ["", "MiB", "seconds", "GiB/s", "vs large", "read/write/network"]; " (merge|split)$"; format_shape($results)),
format_rows("Repair of one node"; ["lost MiB", "seconds", "roofline s", "share", "read/write/network", "CPU s"]; "^repair$"; format_repair($limits)),
format_rows("Open-loop latency, ms; all but idle are during waves";
  ["", "op/s", "get p50", "get p99", "max of all", "refused", "start delay p99", "merges/splits/failed", "wave MiB/s sent"]; "^latency "; format_latency),
format_rows("Peak RSS, MiB"; ["", "gateway", "storage+metadata", "storage", ""]; "^memory "; format_memory)
