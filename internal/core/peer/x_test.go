package peer_test
import ("testing";"time";"fmt";"layermesh/internal/core/mesh";"layermesh/internal/lab/script")
func TestXLim(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second} {
	for _, n := range []int{0,12,36} {
		show := script.Final()
		show.Format.Delay = delay
		w := buildTown(t, show, []int{400, 500, 700}, 12*mesh.Mbps, 0)
		w.settle(12, 3.2)
		(&gang{town: w}).swallowersLike(n, swallower{aim: 3, silent: true})
		got := w.watch(40*time.Second)
		s, k := 0, 0
		for _, v := range w.viewers { for _, c := range v.picture { s += int(c-'0'); k++ } }
		fmt.Printf("%v/%d: %.3f %.2f   ", delay, n, got, float64(s)/float64(k))
	}}
	fmt.Println()
}
