#!/usr/bin/env python3
"""`cohort import` takes the year of a date such as 26/09/14 for its day, without a warning.

Promise (docs/guide/retuning.md): "Ambiguous dates need `--date-order`".
Trigger: a spreadsheet saves the dates with a two-digit year first, a common short form in Japan, China and Korea. The
files have only days of the month up to the current two-digit year; a later day is refused as a future date.
What happens: the command exits with 0, and stores the 14 days of one month as one day in each of the years 2001 to
2014. Only the column LAST DAY shows it.
Cause: internal/admin/drivestats/date.go, parseDay, weighs only the orders dmy and mdy for two-digit years.
The script passes if the file is refused, or if its last day is right.
"""
from reports_common import *

enter_sandbox()
cluster = start_small_cluster()
first_day = (datetime.date.today().replace(day=1) - datetime.timedelta(days=1)).replace(day=1)
days = [first_day + datetime.timedelta(days=offset) for offset in range(14)]
date_format = "%Y/%m/%d" if IS_CONTROL else "%y/%m/%d"
path = SCRATCH / "drives.csv"
path.write_text("date,serial_number,model,failure\n" + "".join(f"{day:{date_format}},S{index},M1,0\n" for day in days for index in range(20)))
result = cluster.run_admin("cohort", "import", "--model", "M1=default", path, check=False)
output = " ".join((result.stdout + result.stderr).split())
finish(result.returncode == 1 and not IS_CONTROL or days[-1].isoformat() in output, f"the last day is {days[-1]}; exit status {result.returncode}: {output}")
