# Prometheus's rules for layermesh. docs/operators/monitoring.md explains each cause. There is a label `channel` only if there are several.
groups:
  - name: layermesh
    rules:
      - alert: LayermeshUnreachable
        expr: absent(layermesh_status)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No origin answers, or the token is refused. Nothing is known of the broadcast.

      # A member that is cut off is red by itself, while the others broadcast. So all that answer must agree.
      - alert: LayermeshBroadcastFailing
        expr: min by (job, channel) (layermesh_verdict{level="bad"}) == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: The broadcast is off air, or over a tenth of its viewers or its video is being lost. See the origin's dashboard.

      # Some causes are no fault at some times, as no_feed is before an encoder has ever called. The verdict says when.
      - alert: LayermeshProblem
        expr: |
          max by (job, channel, cause) (
            layermesh_problem{cause!~"between_matches|starting|no_audience"} == 1
              and on (job, instance, channel) layermesh_verdict{level=~"warn|bad"} == 1
          )
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: The origin reports {{ $labels.cause }}. Its dashboard says what to do.

      - alert: LayermeshNobodyWatching
        expr: min by (job, channel) (layermesh_verdict{level="idle"} and on (job, instance, channel) layermesh_status{status="on_air"} == 1) == 1
        for: 1m
        labels: { severity: info }
        annotations:
          summary: The broadcast is on air, but nobody is known to have a picture. Open the link.

      - alert: LayermeshServerDown
        expr: up{job=~"layermesh.*"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the token."

      - alert: LayermeshRelayUnwell
        expr: layermesh_relay_ok == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not getting the stream. If the broadcast is on air, check its UDP port."

      - alert: LayermeshTrackerUnwell
        expr: layermesh_tracker_ok == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: No working origin is connected to {{ $labels.instance }}. Check that it is listed, and that the origins can reach it.
