# F370: a node stayed down after SIGPIPE or SIGHUP

- **Found by** a comparison of the units with systemd.service(5).
- **Cause.** `Restart=on-failure` treats SIGHUP, SIGINT, SIGTERM, SIGPIPE and exit code 0 as clean. A Go program dies of SIGPIPE when it writes to a closed standard error, whatever disposition it has inherited.
- **Fix.** A node ignores SIGHUP and SIGPIPE, and the dashboard SIGPIPE. Both units have `Restart=always`, which also covers a SIGTERM from another process. `systemctl stop` and the exit code of a removed node still prevent a restart.
- **Test.** `TestNodeSurvivesHangupAndClosedLog` and `TestServiceUnitsRestartAfterEveryExit`. systemd itself was not run.
