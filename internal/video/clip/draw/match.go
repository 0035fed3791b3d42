package main

import (
	"cmp"
	"math"
	"slices"

	"layermesh/internal/video/clip"
)

// spot is a place on the pitch, in metres from its centre; z runs away from the camera.
type spot struct{ x, z float64 }

// The camera runs along the near touchline.
const (
	cameraBack, cameraUp = 72.0, 22.0
	focal, horizon       = 1900.0, -150.0
	boardsAt             = 38.0
)

var (
	black, white = colour{0.04, 0.05, 0.07}, colour{0.96, 0.96, 0.96}
	red, blue    = colour{0.86, 0.13, 0.17}, colour{0.25, 0.6, 0.98}
	gold, skin   = colour{0.98, 0.8, 0.2}, colour{0.8, 0.6, 0.45}

	// The first six of the ten red shirts pass the ball round.
	formation = []spot{
		{10, -10}, {21, -20}, {33, -7}, {39, 9}, {27, 20}, {15, 7}, {-3, 18}, {-5, -4}, {0, -21}, {41, -15},
		{14, -5}, {24, -13}, {36, -3}, {42, 5}, {30, 14}, {20, 4}, {7, 11}, {4, -13}, {43, -10}, {37, 19},
		{50, 0}, {24, -3},
	}
)

const passers = 6

func player(i int, t float64) spot {
	home, n := formation[i], float64(i)
	return spot{home.x + 4*wave(t, 1, noise(n, 1)) + wave(t, 3, noise(n, 2)), home.z + 2.5*wave(t, 2, noise(n, 3))}
}

// pass returns where the ball is, how high, and how long ago it was kicked.
func pass(t float64) (at spot, up, since float64) {
	const each = float64(clip.Seconds) / passers
	n, share := math.Modf((t + clip.Seconds) / each)
	from, to := player(int(n)%passers, t-share*each), player(int(n+1)%passers, t+(1-share)*each)
	gone := share * (1.7 - 0.7*share)
	up = 14 * share * (1 - share) * float64(int(n)%2)
	return spot{from.x + (to.x-from.x)*gone, from.z + (to.z-from.z)*gone}, up, share * each
}

// camera is where along the pitch the camera stands.
type camera float64

// project returns a spot's place in the picture, and the pixels in a metre there.
func (c camera) project(s spot) (x, y, metre float64) {
	metre = focal / (s.z + cameraBack)
	return width/2 + (s.x-float64(c))*metre, horizon + cameraUp*metre, metre
}

func draw(t float64) *canvas {
	c, cam := new(canvas), camera(26+7*wave(t, 1, -0.2))
	_, boardsY, boardsMetre := cam.project(spot{0, boardsAt})
	for y := range c {
		for x := range c[y] {
			// Four samples to a pixel smooth the edges.
			for i, d := range [][2]float64{{0.1, 0.4}, {0.6, 0.1}, {0.9, 0.6}, {0.4, 0.9}} {
				px, py := float64(x)+d[0]-width/2, float64(y)+d[1]
				var sample colour
				if metre := (py - horizon) / cameraUp; py > boardsY {
					sample = grass(spot{px/metre + float64(cam), focal/metre - cameraBack})
				} else {
					sample = stand(px/boardsMetre+float64(cam), (boardsY-py)/boardsMetre)
				}
				c[y][x] = c[y][x].mix(sample, 1/float64(i+1))
			}
		}
	}
	c.goal(cam)

	order := make([]int, len(formation))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(player(b, t).z, player(a, t).z) })
	for _, i := range order {
		c.player(cam, i, t)
	}
	at, up, _ := pass(t)
	x, y, m := cam.project(at)
	c.stroke(x, y, x+0.3*m, y, 0.12*m, black, 0.35)
	c.stroke(x, y-(up+0.2)*m, x, y-(up+0.2)*m, 0.22*m, white, 1)
	return c
}

func grass(s spot) colour {
	x, z := math.Abs(s.x), math.Abs(s.z)
	box := func(depth, half float64) float64 { return math.Abs(max(52.5-depth-x, z-half)) }
	line := min(x, math.Abs(max(x-52.5, z-34)), box(16.5, 20.15), box(5.5, 9.15),
		math.Abs(math.Hypot(x, z)-9.15), math.Hypot(x-41.5, z)-0.1)
	if x < 36 {
		line = min(line, math.Abs(math.Hypot(x-41.5, z)-9.15))
	}
	turf := colour{0.2, 0.5, 0.2}.mix(colour{0.27, 0.6, 0.25}, math.Mod(math.Floor(s.x/5.25+100), 2))
	if line < 0.11 && x < 52.7 && z < 34.2 {
		return turf.mix(white, 0.85)
	}
	return turf
}

// stand is the wall of boards and spectators behind the pitch.
func stand(x, up float64) colour {
	if x += 100; up < 1.3 {
		board := []colour{{0.05, 0.15, 0.4}, white, {0.6, 0.1, 0.12}}[int(x/9)%3]
		if math.Abs(math.Mod(x, 9)-4.5) < 3 && math.Mod(x+math.Abs(up-0.65), 1) < 0.5 && math.Abs(up-0.65) < 0.35 {
			return gold
		}
		return board
	}
	row, dy := math.Modf(up / 0.9)
	seat, dx := math.Modf(x/0.7 + row/2)
	shade := colour{0.09, 0.1, 0.14}
	switch lit := 0.62 - up/32; {
	case up < 1.8 || math.Mod(x, 17) < 0.9 || noise(row, seat) < 0.08:
	case math.Hypot(dx-0.5, dy-0.75) < 0.2:
		return shade.mix(skin, lit)
	case math.Hypot(dx-0.5, dy-0.2) < 0.4:
		return shade.mix([]colour{red, red, white, blue, blue, black}[int(noise(seat, row)*6)], lit)
	}
	return shade
}

func (c *canvas) goal(cam camera) {
	const half, bar = 3.66, 2.44
	for i := range 13 {
		z := half * float64(i-6) / 6
		x, y, m := cam.project(spot{52.5, z})
		c.stroke(x, y-bar*m, x+1.2*m, y-bar*m, 0.6, white, 0.5)
		c.stroke(x+1.2*m, y-bar*m, x+2*m, y, 0.6, white, 0.5)
	}
	x0, y0, m0 := cam.project(spot{52.5, -half})
	x1, y1, m1 := cam.project(spot{52.5, half})
	c.stroke(x0, y0, x0, y0-bar*m0, 2, white, 1)
	c.stroke(x1, y1, x1, y1-bar*m1, 2, white, 1)
	c.stroke(x0, y0-bar*m0, x1, y1-bar*m1, 2, white, 1)
}

func (c *canvas) player(cam camera, i int, t float64) {
	shirt, shorts := red, white
	switch {
	case i == 21:
		shirt, shorts = black, black
	case i == 20:
		shirt, shorts = gold, black
	case i >= 10:
		shirt, shorts = blue, colour{0.05, 0.1, 0.3}
	}
	at := player(i, t)
	x, y, m := cam.project(at)
	m *= 1.15
	pace := (player(i, t+0.1).x - at.x) * 2.5
	stride, lean := (0.12+0.4*math.Abs(pace))*wave(t, 18, noise(float64(i), 4)), 0.2*pace
	limb := func(x0, up0, x1, up1, radius float64, ink colour) {
		c.stroke(x+x0*m, y-up0*m, x+x1*m, y-up1*m, radius*m, ink, 1)
	}
	c.stroke(x, y, x+1.1*m, y+0.1*m, 0.12*m, black, 0.3)
	for _, side := range []float64{-1, 1} {
		knee := side*(stride*0.7+0.06) + lean
		limb(0, 0.9, knee, 0.48, 0.085, skin)
		limb(knee, 0.45, side*(stride+0.06), 0.06, 0.075, shirt)
		limb(0, 0.92, knee*0.6, 0.68, 0.125, shorts)
		limb(lean+side*0.15, 1.4, side*(0.25-stride*0.5), 0.98, 0.06, skin)
	}
	limb(0, 1.05, lean, 1.36, 0.2, shirt)
	limb(lean*1.4, 1.73, lean*1.4, 1.73, 0.125, black)
	limb(lean*1.5, 1.67, lean*1.5, 1.67, 0.11, skin)
}
