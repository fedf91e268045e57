"""Draws the traffic and the read latency of a site run's waves as an SVG image."""
import math

from breakdown import MachineSeries, get_network_counter
from phases import CONVERSION_CAP, REPAIR_CAP
from report import Latencies, get_median

WIDTH, HEIGHT, LEFT, RIGHT, PANEL_GAP = 900, 440, 60, 20, 24
TRAFFIC_TOP, LATENCY_TOP, CHART_HEIGHT = 62, 262, 136
TRAFFIC_SECONDS, LATENCY_SECONDS = 2, 10
TITLES = {"baseline": "No wave", "split": "Split 12+3 to 6+3", "merge": "Merge",
          "rack-loss": "Split through the loss of a rack"}
BLUE, ORANGE, GREEN, RED, GRAY, BLACK = "#1f6fb5", "#d9822b", "#2a8a57", "#c0392b", "#8a8f98", "#24292f"


class Image:
    def __init__(self):
        self.elements = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']

    def add_text(self, x, y, text, color=BLACK, anchor="start"):
        self.elements.append(f'<text x="{x:.1f}" y="{y:.1f}" fill="{color}" text-anchor="{anchor}">{text}</text>')

    def add_line(self, points, color, width=1.6, is_dashed=False):
        coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
        dashes = ' stroke-dasharray="5 4"' if is_dashed else ""
        self.elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" '
                             f'stroke-width="{width}"{dashes}/>')

    def add_legend(self, y, title, entries):
        self.add_text(LEFT, y, title)
        for index, (text, color) in enumerate(reversed(entries)):
            x = WIDTH - RIGHT - 120 * (index + 1)
            self.add_line([(x, y - 4), (x + 16, y - 4)], color, 2.5)
            self.add_text(x + 21, y, text)

    def encode_svg(self):
        return (f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" '
                f'font-size="13">\n' + "\n".join(self.elements) + "\n</svg>\n")


class Axis:
    """A vertical axis from 0 that includes values."""

    def __init__(self, top, values):
        step = 10 ** math.floor(math.log10(max(values) / 3))
        self.step = next(step * factor for factor in (1, 2, 5, 10) if 5 * step * factor >= max(values))
        self.top, self.maximum = top, self.step * math.ceil(max(values) / self.step)

    def get_y(self, value):
        return self.top + CHART_HEIGHT * (1 - min(1, value / self.maximum))

    def draw_grid(self, image, left, right):
        for index in range(round(self.maximum / self.step) + 1):
            y = self.get_y(index * self.step)
            image.add_line([(left, y), (right, y)], "#e3e5e8" if index else GRAY, 1)
            if left == LEFT:
                image.add_text(left - 6, y + 4, f"{index * self.step:g}", GRAY, "end")


class Panel:
    """One phase. Its series are lists of a second and a value."""

    def __init__(self, report, storage, phase):
        self.phase, self.start = phase, phase.get("action_start_time", phase["start_time"])
        self.seconds = phase["end_time"] - self.start
        link_rate = len(storage) * report.site.link_mbit * 1e6 / 8
        self.traffic = {name: self.sample_series(TRAFFIC_SECONDS, lambda start, end: 100 / link_rate * sum(
            machine.get_increase(get_network_counter(name, "sent"), start, end) for machine in storage) / (end - start))
            for name in ("conversion", "repair")}
        self.latencies = {operation: self.sample_series(LATENCY_SECONDS, lambda start, end: get_median(
            Latencies(gateway["latencies"][operation], lambda second: start <= second < end).get_percentile(99)
            for gateway in report.gateways)) for operation in ("get", "tcp")}

    def sample_series(self, interval, get_value):
        count = max(1, round(self.seconds / interval))
        width = self.seconds / count
        return [((index + 0.5) * width, get_value(self.start + index * width, self.start + (index + 1) * width))
                for index in range(count)]

    def draw_panel(self, image, left, pixels_per_second, traffic_axis, latency_axis):
        right, bottom = left + self.seconds * pixels_per_second, LATENCY_TOP + CHART_HEIGHT

        def draw_series(axis, series, color):
            image.add_line([(left + second * pixels_per_second, axis.get_y(value)) for second, value in series], color)
        image.add_text((left + right) / 2, 20, f'<tspan font-weight="bold">{TITLES[self.phase["name"]]}</tspan>',
                       anchor="middle")
        for axis in (traffic_axis, latency_axis):
            axis.draw_grid(image, left, right)
        for second in range(0, math.ceil(self.seconds), 30):
            image.add_text(left + second * pixels_per_second, bottom + 17, second, GRAY, "middle")
        cap_y = traffic_axis.get_y(100 * CONVERSION_CAP)
        image.add_line([(left, cap_y), (right, cap_y)], BLUE, 1, is_dashed=True)
        if left == LEFT:
            image.add_text(left + 4, cap_y - 5, "conversion cap", BLUE)
        draw_series(traffic_axis, self.traffic["conversion"], BLUE)
        draw_series(latency_axis, self.latencies["tcp"], GRAY)
        draw_series(latency_axis, self.latencies["get"], GREEN)
        if "detection_time" in self.phase:
            draw_series(traffic_axis, self.traffic["repair"], ORANGE)
            x = left + (self.phase["detection_time"] - self.start) * pixels_per_second
            for top in (TRAFFIC_TOP, LATENCY_TOP):
                image.add_line([(x, top), (x, top + CHART_HEIGHT)], RED, 1.2, is_dashed=True)
            image.add_text(x, TRAFFIC_TOP + CHART_HEIGHT + 16, "rack found down", RED, "middle")


def draw_waves(report):
    """Returns the image of the last run of each phase in TITLES."""
    storage = [MachineSeries(report.documents[entry["name"]]) for entry in report.site.list_machines("storage")]
    phases = {phase["name"]: phase for phase in report.phases}
    panels = [Panel(report, storage, phases[name]) for name in TITLES]
    traffic_axis = Axis(TRAFFIC_TOP, [115 * CONVERSION_CAP] + [
        value for panel in panels for series in panel.traffic.values() for _, value in series])
    latency_axis = Axis(LATENCY_TOP, [value for panel in panels for series in panel.latencies.values()
                                      for _, value in series if math.isfinite(value)])
    image, left = Image(), LEFT
    pixels_per_second = (WIDTH - LEFT - RIGHT - PANEL_GAP * (len(panels) - 1)) / sum(panel.seconds for panel in panels)
    for panel in panels:
        panel.draw_panel(image, left, pixels_per_second, traffic_axis, latency_axis)
        left += panel.seconds * pixels_per_second + PANEL_GAP
    image.add_legend(TRAFFIC_TOP - 14, "Traffic, in % of all links",
                     [("conversion", BLUE), (f"repair, cap {100 * REPAIR_CAP:.0f}", ORANGE)])
    image.add_legend(LATENCY_TOP - 14, f"p99 of the median gateway per {LATENCY_SECONDS} s, in ms",
                     [("GET", GREEN), ("bare TCP", GRAY)])
    node_count = sum(entry["node_count"] for entry in report.site.list_machines("storage"))
    image.add_text(WIDTH / 2, HEIGHT - 6, f"Seconds of each phase, on {node_count:,} storage nodes", GRAY, "middle")
    return image.encode_svg()
