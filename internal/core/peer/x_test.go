package peer_test
import ("testing";"time";"fmt";"layermesh/internal/core/mesh")
func TestXSec(t *testing.T) {
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	w.settle(12, 3.2)
	(&gang{town: w}).swallowers(100)
	w.run(10 * time.Second)
	w.nodes[mesh.Origin].thaws = w.now + 7*time.Second
	fmt.Printf("freeze %.3f 130: %.3f 200: %.3f 150@4: %.3f\n", w.watch(30*time.Second), afterSwallowers(t, 12, 130, swallower{aim: 3, fresh: true}), afterSwallowers(t, 12, 200, swallower{aim: 3, fresh: true}), afterSwallowers(t, 4, 150, swallower{aim: 1, fresh: true}))
}

func TestXMany(t *testing.T) {
	fmt.Printf("%.2f/%.2f\n", afterSwallowers(t, 4, 150, swallower{aim: 1, fresh: true}), afterSwallowers(t, 4, 70, swallower{aim: 1, fresh: true}))
}
