"""Formats the tables of the report."""


def format_values(values):
    return ", ".join(f"{value:.0f}" for value in values)


def format_shares(counts, keys):
    """Returns the percentage of each of keys in a Counter."""
    return [f"{counts[key] / counts.total():.0%}" if counts.total() else "" for key in keys]


def print_table(title, header, rows):
    print(f"\n## {title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(str(cell) for cell in row) + " |")
