//go:build chart

// Package trial runs the Helm chart's pods as processes, and has a real Prometheus watch them. It is a module of its own,
// so that Kubernetes's types stay out of the product's. `make test-chart` runs it.
package trial

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

const release, namespace = "live", "tv"

// chart is what Helm would install.
type chart struct {
	objects []runtime.Object
	notes   string
}

func helm(flags ...string) (string, error) {
	out, err := exec.Command("helm", append([]string{"install", release, "../helm/layermesh", "-n", namespace, "--dry-run=client", "-f", "../helm/example.yaml"}, flags...)...).CombinedOutput()
	return string(out), err
}

// render refuses a field that Kubernetes does not know, or one that is given twice.
func render(t *testing.T, flags ...string) (c chart) {
	out, err := helm(flags...)
	if err != nil {
		t.Fatal(out)
	}
	_, out, _ = strings.Cut(out, "MANIFEST:\n---\n")
	out, c.notes, _ = strings.Cut(out, "NOTES:\n")
	scheme := runtime.NewScheme()
	must(t, new(runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, networking.AddToScheme, policy.AddToScheme)).AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for text := range strings.SplitSeq(out, "\n---\n") {
		object, _, err := decoder.Decode([]byte(text), nil, nil)
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		c.objects = append(c.objects, object)
	}
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func each[T runtime.Object](c chart) (all []T) {
	for _, object := range c.objects {
		if one, ok := object.(T); ok {
			all = append(all, one)
		}
	}
	return all
}

func selects(selector *meta.LabelSelector, p *pod) bool {
	s, err := meta.LabelSelectorAsSelector(selector)
	return err == nil && s.Matches(labels.Set(p.labels))
}

func TestEveryPodIsSelectedAsItShouldBe(t *testing.T) {
	c := render(t, "-f", "testdata/everything.yaml")
	pods := podsOf(c)
	if len(pods) != 5+2+2+2 {
		t.Fatalf("there are %d pods", len(pods))
	}
	for _, p := range pods {
		var sets, budgets, balancers int
		for _, set := range each[*apps.StatefulSet](c) {
			if selects(set.Spec.Selector, p) {
				sets++
			}
		}
		for _, budget := range each[*policy.PodDisruptionBudget](c) {
			if selects(budget.Spec.Selector, p) && budget.Spec.MaxUnavailable.IntValue() == 1 {
				budgets++
			}
		}
		for _, s := range each[*core.Service](c) {
			if s.Spec.Type == core.ServiceTypeLoadBalancer && s.Spec.ExternalTrafficPolicy == core.ServiceExternalTrafficPolicyLocal && p.isBehind(s) {
				balancers++
			}
		}
		if sets != 1 || budgets != 1 || balancers != 1 {
			t.Errorf("%s has %d sets, %d budgets and %d addresses", p.name, sets, budgets, balancers)
		}
		if links := p.spec.EnableServiceLinks; links == nil || *links || p.spec.Containers[0].LivenessProbe != nil {
			t.Errorf("%s is given the Services' variables, or can be restarted for being unwell", p.name)
		}
	}
}

func TestAnUpgradeRestartsOnePodAtATime(t *testing.T) {
	c := render(t, "-f", "testdata/everything.yaml")
	for _, set := range each[*apps.StatefulSet](c) {
		if set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType || set.Spec.Template.Spec.Containers[0].ReadinessProbe == nil {
			t.Errorf("%s is updated whatever the others are doing, or is ready as soon as it starts", set.Name)
		}
	}
	_, loop, _ := strings.Cut(c.notes, "every one is ready:")
	run := func(wait string) string {
		const stubs = `sleep() { :; }; kubectl() { if [ "$3" = wait ]; then %s; else echo "$4"; fi; }; `
		out, err := exec.Command("sh", "-c", fmt.Sprintf(stubs, wait)+strings.TrimSpace(loop)).Output()
		must(t, err)
		return string(out)
	}
	deleted := strings.Fields(run("true"))
	for _, p := range podsOf(c) {
		if !slices.Contains(deleted, "pod/"+p.name) {
			t.Errorf("the notes do not restart %s", p.name)
		}
	}
	if deleted := run("false"); deleted != "" {
		t.Errorf("while a pod is not ready, the notes delete %s", deleted)
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	for set, want := range map[string]string{
		`image=""`:                   "set image",
		`ice=[]`:                     "STUN",
		`members.servers=[]`:         "three or five",
		`members.upload=5`:           "upload",
		`relays.servers=[{"ip":""}]`: "host",
		`relays.servers=[{"host":"r.example.org","ip":"203.0.113.1"}]`: "another server's",
		`encoders.servers=[{"args":["test"],"port":9000}]`:             "protocol",
	} {
		if out, err := helm("--set-json", set); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s gives %.300s", set, out)
		}
	}
}
