package downlink
import "fmt"
func (d *Downlink) Probe() string { return fmt.Sprintf("est%.0f got%.0f trip%d dly%d L%d",d.Rate()/125,d.mean(2)/125,d.trip.Milliseconds(),d.delay.Milliseconds(),d.Layers(d.format)) }
