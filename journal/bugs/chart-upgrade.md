# chart-upgrade: helm upgrade could stop the broadcast

**Found** by a reading of the chart against the source of Kubernetes. It has not been seen on a cluster.

**Cause.** Each encoder, tracker and relay is a StatefulSet of its own, and all are updated at once. The members' set is `Parallel`, so its controller deletes the last pod even if the first is down. An encoder was ready as soon as it started, so a drain could evict the second at once.

**Fix.** Every set is updated only when a pod is deleted. The notes print a loop that deletes each while all are ready. An encoder is ready after 30 s.

**Cost.** An upgrade takes one more step.

**Test:** `TestAnUpgradeRestartsOnePodAtATime`, in `make test-chart`.
