# For `promtool test rules`. A sample comes every 5 s.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: an origin that stops answering is reported, but not at one missed scrape
    interval: 5s
    input_series:
      - { series: 'layermesh_status{job="layermesh", instance="a", status="on_air"}', values: 1 stale 1 1 1 stale }
      - { series: 'up{job="layermesh", instance="a"}', values: 1 0 1 1 1 0x9 }
      - { series: 'up{job="other", instance="z"}', values: 0x14 }
    promql_expr_test:
      - { eval_time: 20s, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
    alert_rule_test:
      - eval_time: 45s
        alertname: LayermeshUnreachable
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No origin answers, or the token is refused. Nothing is known of the broadcast." }
      - eval_time: 45s
        alertname: LayermeshServerDown
        exp_alerts:
          - exp_labels: { severity: warning, job: layermesh, instance: a }
            exp_annotations: { summary: "a does not answer, or refuses the token." }

  - name: one member that is cut off is a warning, and all of them are an emergency
    interval: 5s
    input_series:
      - { series: 'layermesh_status{job="layermesh", instance="a", status="failing"}', values: 1x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="a", level="bad"}', values: 1x20 }
      - { series: 'layermesh_problem{job="layermesh", instance="a", cause="no_majority"}', values: 1x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="b", level="bad"}', values: 0x9 1x10 }
      - { series: 'layermesh_problem{job="layermesh", instance="b", cause="no_majority"}', values: 0x9 1x10 }
    promql_expr_test:
      - eval_time: 45s
        expr: count by (alertname, cause) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LayermeshProblem", cause="no_majority"}', value: 1 }
      - eval_time: 90s
        expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LayermeshProblem", severity="warning"}', value: 1 }
          - { labels: '{alertname="LayermeshBroadcastFailing", severity="critical"}', value: 1 }

  - name: a channel that waits for its match is quiet, beside one that has failed and one that nobody watches
    interval: 5s
    input_series:
      - { series: 'layermesh_status{job="layermesh", instance="a", channel="later", status="on_air"}', values: 0x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="a", channel="later", level="idle"}', values: 1x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="a", channel="later", level="bad"}', values: 0x20 }
      - { series: 'layermesh_problem{job="layermesh", instance="a", channel="later", cause="no_feed"}', values: 1x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="a", channel="main", level="bad"}', values: 1x20 }
      - { series: 'layermesh_problem{job="layermesh", instance="a", channel="main", cause="no_feed"}', values: 1x20 }
      - { series: 'layermesh_problem{job="layermesh", instance="a", channel="main", cause="no_audience"}', values: 1x20 }
      - { series: 'layermesh_status{job="layermesh", instance="a", channel="empty", status="on_air"}', values: 1x20 }
      - { series: 'layermesh_verdict{job="layermesh", instance="a", channel="empty", level="idle"}', values: 1x20 }
    promql_expr_test:
      - eval_time: 90s
        expr: count by (alertname, channel, cause) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LayermeshBroadcastFailing", channel="main"}', value: 1 }
          - { labels: '{alertname="LayermeshProblem", channel="main", cause="no_feed"}', value: 1 }
          - { labels: '{alertname="LayermeshNobodyWatching", channel="empty"}', value: 1 }

  - name: relays and trackers have half a minute to find the stream
    interval: 5s
    input_series:
      - { series: 'layermesh_status{job="layermesh", instance="a", status="on_air"}', values: 1x20 }
      - { series: 'layermesh_relay_ok{instance="starting"}', values: 0x4 1x15 }
      - { series: 'layermesh_relay_ok{instance="stuck"}', values: 0x20 }
      - { series: 'layermesh_tracker_ok{instance="starting"}', values: 0x4 1x15 }
      - { series: 'layermesh_tracker_ok{instance="stuck"}', values: 0x20 }
    promql_expr_test:
      - { eval_time: 20s, expr: 'ALERTS{alertstate="firing"}', exp_samples: [] }
      - eval_time: 40s
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="LayermeshRelayUnwell", instance="stuck"}', value: 1 }
          - { labels: '{alertname="LayermeshTrackerUnwell", instance="stuck"}', value: 1 }
