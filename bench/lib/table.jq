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

def format_conversion:
  .bytes as $bytes
  | "\($bytes / gibibyte / .seconds | format_number) (\(.cpu_seconds / $bytes * gibibyte | format_number))",
    ([.read_bytes, .write_bytes, .network_bytes] | map(. / $bytes | round_to(2)) | join("/"));

# Per logical byte, a nested split reads 1/2 and writes 1/4 on the one disk, and sends 2/3.
def format_limits:
  (1 / ([1 / 2 / .read + 1 / 4 / .write, 2 / 3 / .network] | max)) as $split
  | ([.write, .read, .network, $split] | map(. / gibibyte | format_number)) as [$write, $read, $network, $roofline]
  | "Limits, GiB/s: disk write \($write), read \($read), loopback \($network), split roofline \($roofline); 4K syncs/s \(.sync | round)";

(.[] | select(.name == "limits") | format_limits),
format_section("4K: op/s (server CPU ms/op); 1M, 16M: MiB/s (server CPU s/GiB); ! had refusals";
  ["PUT 4K", "PUT 1M", "PUT 16M", "GET 4K", "GET 1M", "GET 16M"];
  ["put 4", "put 1024", "put 16384", "get 4", "get 1024", "get 16384"]; format_throughput),
format_section("Logical GiB/s (server CPU s/GiB); disk read/disk write/network per logical byte";
  ["merge", "bytes", "split", "bytes"]; ["merge", "split"]; format_conversion)
