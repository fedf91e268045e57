# F45: one tablet without a quorum blanked the dashboard and the metrics

- **Found by** a model that watched the dashboard in a browser.
- **Symptom.** With four members of an object tablet dead, the page said that the cluster was unreachable, and `/metrics` had only `restripe_cluster_reachable 0`. No alert for unreadable data or down nodes could fire.
- **Cause.** The poll used the exact report, and then the list of cohorts. Each fails if any tablet does.
- **Fix.** The poll uses the report of `status`, and goes on without the cohorts. That report now omits every unavailable tablet, also one whose members run, and gives its error as an outage.
  The poll's timeout rose from 10 s to 40 s, beyond the 20 s after which a tablet that elects no leader counts as unavailable.
- **Cost.** The series of cohorts are absent during such an outage.
- **Tests.** `TestMetricsAgreeWithStatusInOutages`, `TestDashboardAgreesWithStatusInOutages`, `deploy/prometheus/alerts_test.yml`.
