# F815: `cohort import` read 26/12/14 as 2014

- **Found by** a model-run test of input files: `cohort_import_misreads_short_years.py`.
- **Symptom.** The days of one month were stored as one day in each of 14 years.
- **Cause.** Only the orders dmy and mdy were weighed.
- **Fix.** The order ymd is weighed too, with slashes, dashes and dots, and `--date-order` accepts it.
- **Cost.** A date such as 13.1.24 now needs `--date-order`.
- **Test.** `TestReadCSVNamesLineAndCause`.
