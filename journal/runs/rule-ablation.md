# The viewer's rules, switched off in turn

Simulated, at 1a3eed1 and the two commits after, in a copy of the tree with a switch on each rule. [The journal](../rule-ablation.md) has the decisions.

In the tables, `base` is the figure with nothing off, and other rows are differences from it. Before the bar is the explorer: seeds; those whose figures changed; `f` failures;
`v` seeds with a violation; `m` segments missed, with or without upload to spare; `e` efficiency in thousandths, and in standard errors; then viewers under 99%, first picture, queued share, switches, and
evictions. After the bar is efficiency in thousandths for each scenario, named with its viewers and seed, or `=` if no figure changed. `U`, `E` and `V` count viewers under 99%, evictions and violations;
`j` and `w` are the first picture and `worst_1pct`, where they moved.

## The rules, and whether a test then noticed

`stuck-witness`, `suspect`, `excuse-lag` and `deserted` were later put back.

```text
gathered-depth              fetch/round.go              no   deleted
start-slots                 fetch/round.go              no   kept
start-left                  fetch/round.go              no   kept
rescue                      fetch/round.go              yes  kept
rescue-tight-limit          fetch/round.go              no   kept
rescue-second-ask           fetch/round.go              yes  kept
rescue-spare-slot           fetch/round.go              no   kept
resubscribe                 fetch/round.go              yes  kept
excuse-lag                  fetch/round.go              no   deleted
quiet-is-overdue            fetch/round.go              no   kept
stuck-witness               fetch/round.go              no   deleted
timeouts-count              fetch/round.go              yes  kept
cramped                     fetch/round.go              no   kept
speed-priority              fetch/round.go              no   kept
doubtful                    fetch/round.go              no   kept
swamped                     fetch/round.go              yes  kept
swamped-mostly-late         fetch/round.go              yes  kept
strained-base-only          fetch/round.go              no   kept
discredited-last            fetch/round.go              yes  kept
mainstay-source             fetch/round.go              no   kept
local-queue-estimate        fetch/round.go              no   deleted
deference                   fetch/round.go              yes  kept
gather-rounds               fetch/fetch.go              yes  kept
eager-rounds                fetch/fetch.go              no   kept
short-delay-rounds          fetch/fetch.go              no   kept
show-origin-manifest        fetch/fetch.go              yes  kept
barren-idle                 fetch/fetch.go              yes  kept
barren-spent                fetch/fetch.go              yes  kept
stalled-deserts             fetch/fetch.go              no   deleted
urgent-receipt              fetch/subscription.go       no   kept
quickest-receipt            fetch/subscription.go       no   kept
tell-aim                    fetch/subscription.go       no   kept
served-since                fetch/subscription.go       no   kept
progress-extends            fetch/requests.go           no   deleted
miss-manifest               fetch/receive.go            yes  kept
miss-manifest-excuse        fetch/receive.go            no   deleted
refused-manifest-discredits fetch/receive.go            yes  kept
owing                       fetch/receive.go            yes  kept
late-manifest-blames        fetch/receive.go            no   kept
refusals-count              fetch/receive.go            no   kept
only-parent-offer           fetch/receive.go            yes  kept
needs                       fetch/needs.go              yes  kept
needs-mainstay              fetch/needs.go              no   kept
needs-late-base             fetch/needs.go              no   kept
queued-fetches              fetch/queued.go             no   kept
make-way                    schedule/greedy.go          no   kept
start-priority              schedule/greedy.go          no   kept
origin-pipe                 schedule/greedy.go          yes  kept
rescue-weight               schedule/greedy.go          no   kept
widespread                  schedule/greedy.go          no   kept
spare-origin                schedule/greedy.go          yes  kept
ripe-by-progress            schedule/greedy.go          no   kept
choke                       congestion/detector.go      yes  kept
suspect                     congestion/detector.go      no   deleted
slow-handshake              congestion/detector.go      no   deleted
handshake-idle              congestion/detector.go      yes  deleted
handshake-quickest          congestion/detector.go      yes  deleted
discredit                   congestion/detector.go      yes  kept
starved-lifts               congestion/detector.go      no   deleted
retract-witness             congestion/detector.go      no   deleted
link-congested              congestion/detector.go      yes  kept
link-suspect                congestion/detector.go      yes  kept
lately-choked               congestion/detector.go      no   deleted
degree-awaits-origin        neighbours/upstream.go      yes  kept
degree-origin-stands-in     neighbours/upstream.go      yes  kept
degree-by-supply            neighbours/upstream.go      no   kept
degree-queued               neighbours/upstream.go      no   kept
reciprocate-child           neighbours/upstream.go      yes  kept
lost-while-starved          neighbours/upstream.go      no   kept
reunion                     neighbours/upstream.go      no   kept
reach-out                   neighbours/upstream.go      no   kept
lonely-failing              neighbours/upstream.go      yes  kept
queued-inviters             neighbours/upstream.go      no   kept
keep-places-back            neighbours/upstream.go      yes  kept
rotate                      neighbours/upstream.go      no   kept
both-queued                 neighbours/upstream.go      no   kept
never-served                neighbours/upstream.go      yes  kept
keep-poor-parents           neighbours/upstream.go      no   deleted
unresponsive                neighbours/upstream.go      no   deleted
refusing                    neighbours/upstream.go      yes  kept
unproven                    neighbours/upstream.go      no   kept
deaf-waits                  neighbours/upstream.go      yes  kept
sole-origin                 neighbours/upstream.go      no   deleted
origin-gone-sooner          neighbours/upstream.go      no   kept
doubt                       neighbours/upstream.go      no   kept
discredited-dropped-first   neighbours/upstream.go      yes  kept
underfed                    neighbours/config.go        yes  kept
skipping-fails              neighbours/config.go        no   deleted
guessed-cover               neighbours/downstream.go    no   kept
welcome-parent              neighbours/downstream.go    no   kept
idle-takes-children         neighbours/downstream.go    no   deleted
least-children              neighbours/downstream.go    no   deleted
probe-more                  neighbours/downstream.go    no   kept
probe                       neighbours/downstream.go    no   kept
starved-does-not-recruit    neighbours/downstream.go    no   deleted
reciprocate-parent          neighbours/downstream.go    yes  kept
queued-saves                neighbours/downstream.go    no   kept
suspect-holds-dials         neighbours/dialer.go        yes  kept
blind-dials                 neighbours/dialer.go        no   kept
dial-room                   neighbours/dialer.go        no   kept
guessed-dials               neighbours/dialer.go        no   deleted
dial-credit                 neighbours/dialer.go        no   kept
dial-debt                   neighbours/dialer.go        no   kept
idle-dial-share             neighbours/dialer.go        no   kept
choked-spares-origin        neighbours/origin.go        yes  kept
origin-retry                neighbours/origin.go        yes  kept
origin-redial               neighbours/origin.go        no   kept
feeble-unnamed              neighbours/exchange.go      yes  kept
feeble-child-unnamed        neighbours/exchange.go      yes  kept
relieve-children            neighbours/neighbours.go    yes  kept
relieve-dials               neighbours/neighbours.go    no   kept
relieve-forgives            neighbours/neighbours.go    no   deleted
underfed-spends             neighbours/neighbours.go    no   kept
suspect-bars                neighbours/neighbours.go    yes  kept
budget-bars                 neighbours/neighbours.go    no   kept
root-speed                  quality/plan.go             no   kept
asking-cost                 quality/plan.go             no   deleted
deserted                    quality/plan.go             no   deleted
trouble                     quality/plan.go             no   kept
go-back-always              quality/plan.go             yes  kept
give-up-layers              quality/plan.go             no   kept
lost-in-outage              quality/plan.go             yes  kept
settle                      quality/plan.go             no   kept
stale                       quality/plan.go             no   deleted
modest-catch-up             quality/plan.go             no   kept
granted                     tide/estimator.go           no   kept
heard-all                   tide/estimator.go           no   kept
promised                    tide/estimator.go           no   kept
early-sample                tide/estimator.go           no   kept
root-samples                tide/estimator.go           no   deleted
fell-short                  tide/tide.go                no   kept
alarm                       tide/tide.go                yes  kept
tight-yield                 tide/tide.go                yes  kept
wary                        admission/admission.go      yes  kept
withdraw                    admission/admission.go      yes  kept
give-up                     admission/admission.go      yes  kept
shed-by-cover               admission/admission.go      yes  kept
own-cover                   admission/admission.go      yes  kept
shed-by-skips               admission/admission.go      yes  kept
shed-on-miss                admission/admission.go      yes  kept
entry-lateness              admission/admission.go      no   deleted
brought                     admission/admission.go      yes  kept
watching-defers-less        admission/admission.go      no   kept
head-start                  playout/playout.go          yes  kept
last-chance                 playout/playout.go          no   kept
bygone                      playout/playout.go          yes  kept
resuming-keeps-place        playout/playout.go          no   kept
urgent-hello                visit/client.go             yes  kept
hurry                       visit/client.go             no   deleted
drift                       peer.go                     no   kept
cut-off-freezes-tide        peer.go                     yes  kept
piece-wakes-playout         peer.go                     no   kept
timer-check                 downlink/downlink.go        yes  kept
sure-of-limit               downlink/downlink.go        no   kept
drain                       downlink/downlink.go        no   kept
```

## One at a time, explorer seeds from 3000001

```text
                       n chg fail viol miss dEff(z) dU99 dJoin dQ dSw ev | choke:150:1 hostile:300:1 island:200:1 narrow:150:1 rtc-exodus:300:1 rtc-low-delay:200:1 rtc-match-day:300:1 rtc-overload:300:1 rtc-tight:300:1 thin:150:1
base                   400   0 f6  v0 m6026  e+0.0(+0) u+0 j+0.00 q+0.0 s+0.00 ev386 | 0.878 0.877 0.917 0.985 0.831 0.819 0.823 0.713 0.728 0.894
asking-cost            400  35 f6  v0 m5964  e+0.2(+1) u-2 j-0.01 q-0.1 s-0.02 ev383 | -11 = = -1 +1j2.23 +3 +9w0.56 -3 -8 =
barren-spent           400  87 f7  v0 m5400  e+0.0(+0) u-14 j+0.01 q-0.1 s-0.05 ev350 | = +0j1.42 = = -1 -0 -7 -4 -3 =
blind-dials            400 282 f6  v0 m5380  e+0.1(+0) u-42 j+0.01 q+0.2 s-0.09 ev358 | +17 -0 +5 +2 +0 +4 -2w0.48 -2 +6 +8
both-queued            400  19 f6  v0 m5880  e-0.5(-2) u+46 j+0.02 q+0.1 s+0.04 ev431 | = = = = = = = = = =
budget-bars            400  99 f7  v0 m5902  e-0.2(-1) u-5 j+0.01 q-0.1 s-0.01 ev365 | = +1 = = = = +0w0.64 = = +11
cramped                400 254 f6  v0 m5748  e+0.4(+1) u-5 j+0.00 q-0.1 s-0.03 ev338 | +6 -1j1.42 -8 -4 -3j2.23 -6 +0w0.66 -1 -3 -0
degree-by-supply       400 309 f5  v0 m5263  e+0.5(+1) u-80 j-0.02 q-0.4 s+0.21 ev340 | -7 -9j1.42 -7 -43 -24j2.08 -33 -11w0.52 -3 -16 -1
degree-queued          400  33 f7  v0 m6422  e-0.3(-1) u+218 j+0.04 q+0.0 s+0.03 ev365 | = = = = = = = = = =
deserted               400 140 f5  v0 m5694  e+1.5(+4) u-21 j-0.00 q-0.0 s-0.11 ev364 | +24 +1j1.42 +15 = = = -0 -2 +5 =
dial-credit            400 102 f8  v0 m9158  e-2.0(-1) u+181 j-0.02 q+0.9 s-0.04 ev342 | +1 = = = -1j2.25 = = = = =
dial-debt              400  47 f6  v0 m5896  e+0.3(+1) u+111 j+0.02 q+0.1 s-0.01 ev373 | = = = = = = = = = =
dial-room              400 106 f7  v0 m5171  e+0.0(+0) u-47 j+0.02 q+0.0 s+0.00 ev339 | = -0j1.42 = +2 -2j2.08 +3 +4 -2 -2 +9
doubt                  400 203 f8  v0 m5875  e-0.2(-1) u-13 j+0.07 q-0.2 s-0.01 ev399 | +2 -1j1.42 -0 +2 -3j2.08 -5 -6 -2 +0 +6
doubtful               400 275 f6  v0 m5383  e-0.0(-0) u-30 j+0.04 q-0.0 s-0.01 ev373 | +8 +2j1.42 +3 -2 -0 +4 +3 -0 +7 +1
drain                  400  96 f6  v0 m5794  e-0.2(-1) u-6 j-0.00 q+0.2 s+0.00 ev377 | -3 +2 +4 +3 -3 +0 -2 -2 -1 -3
drift                  400 300 f6  v0 m5138  e+0.8(+2) u-30 j+0.03 q-0.2 s-0.13 ev324 | +8 -5j1.42 +5 +0 -1j2.08 +4 -0j2.19 -2 -1 +8
eager-rounds           400 329 f5  v0 m5650  e+1.5(+2) u-19 j+0.05 q+0.0 s-0.11 ev292 | +27 +1j1.42 +11 +2 -4 -2 -8 -3 +5 +6
early-sample           400 157 f7  v0 m4728  e-0.0(-0) u-56 j+0.04 q-0.4 s+0.01 ev273 | +1 -1j1.42 -3 -3 -2 +1 +0w0.56 +1 = +3
entry-lateness         400  10 f6  v0 m5323  e+0.2(+1) u-11 j+0.03 q-0.1 s+0.00 ev403 | = = = = = = = = = =
excuse-lag             400 269 f6  v0 m6080  e+0.2(+1) u+55 j+0.02 q-0.2 s-0.01 ev325 | -4 -1j1.42 +11 +1 -3j2.08 +1 -5 -5 +4 +7
fell-short             400 180 f9  v0 m5357  e-2.4(-3) u+3 j+0.01 q-0.1 s+0.36 ev377 | +18 +2 -1 -0 -6j2.25 +4 -4 -13 -33 +11
gather-rounds          400  98 f6  v0 m5690  e-0.3(-1) u-18 j+0.03 q-0.1 s-0.03 ev384 | +3 = = +3 -3 -4 +3j2.19 -2 -3 =
gathered-depth         400  86 f8  v0 m6293  e+0.1(+0) u+4 j+0.04 q+0.1 s-0.01 ev359 | +6 = = +1 -7j2.08 -5 +1 -3 -4 =
give-up-layers         400 202 f8  v0 m4975  e-1.0(-2) u-31 j-0.01 q-0.5 s-0.26 ev297 | -17 +1j1.42 +12 -2 -7j2.08 -6 +1w0.53 +1 -1 +4
granted                400  60 f6  v0 m5562  e+0.3(+1) u-29 j+0.01 q-0.1 s-0.02 ev411 | +3 = -4 -1 = = = = = +8
guessed-cover          400 159 f6  v0 m5208  e+0.3(+1) u-21 j-0.00 q-0.1 s-0.15 ev362 | = = = +1 -3j2.08 +3 -7 -0 +3 =
guessed-dials          400  46 f7  v0 m5646  e-0.3(-1) u-9 j+0.00 q+0.1 s+0.01 ev374 | = = = +1 +1 -2 -1 -2 +5 =
heard-all              400 282 f7  v0 m5376  e+0.6(+1) u-48 j+0.06 q-0.2 s-0.13 ev370 | +3 +1j1.42 +14 = +2 -4 -1 -4 +2j2.42 +2
hurry                  400  60 f8  v0 m5245  e+0.8(+2) u-29 j+0.02 q-0.1 s+0.01 ev353 | = = = = = = -3 = = =
idle-dial-share        400 127 f6  v0 m5127  e+0.6(+1) u-19 j+0.03 q-0.3 s+0.01 ev334 | +2 -1 = = -2 = = -2 -3 =
idle-takes-children    400 286 f6  v0 m5743  e+0.5(+1) u-68 j+0.04 q-0.0 s-0.05 ev341 | +10 -2j1.42 +9 +3 +1j2.08 +3 +1w0.52 -2 -3 -3
keep-poor-parents      400  61 f7  v0 m5604  e+0.0(+0) u+1 j+0.01 q-0.0 s-0.02 ev353 | = -0 = = = = = = = =
last-chance            400 105 f6  v0 m5398  e+0.4(+1) u-34 j+0.01 q-0.2 s-0.01 ev350 | +14 -1j1.42 +8 +1 -2 -1 -4 -4 +6 -3
late-manifest-blames   400  44 f6  v0 m6302  e-0.1(-0) u+93 j+0.02 q-0.0 s-0.01 ev386 | -4 = = = = = = -3 = =
lately-choked          400  47 f6  v0 m5993  e-0.3(-1) u+5 j+0.03 q+0.1 s-0.01 ev389 | +4 = = = -2j2.25 -2 +4j2.25w0.53 -1 +3 =
least-children         400  41 f6  v0 m5512  e+0.2(+1) u-1 j+0.03 q-0.0 s+0.00 ev366 | +2 = +2 -1 +0j2.08 -3 +5w0.52 -4 +3 =
local-queue-estimate   400 263 f5  v0 m5812  e+0.3(+1) u-48 j-0.02 q+0.1 s-0.07 ev339 | +9 +2j1.42 +7 +3 -5j2.08 +3 -3 -2 +4 -1
lost-while-starved     400 138 f7  v0 m5797  e-0.3(-1) u-19 j+0.00 q+0.2 s-0.06 ev388 | = = -6 = = = = = = -1
mainstay-source        400 264 f9  v0 m5628  e-11.5(-6) u-13 j-0.00 q-0.1 s+0.24 ev322 | +3 -1j1.42 +9 +2 -0 -1 -6j2.23w0.57 -0 -5 =
make-way               400 306 f6  v0 m5669  e+0.6(+1) u-47 j-0.01 q-0.1 s-0.09 ev350 | +12 +2j1.42 +8 +5 -5j2.08 -5 -7 -1 +1 +4
miss-manifest-excuse   400  23 f6  v0 m5355  e+0.1(+1) u+0 j+0.00 q+0.1 s+0.02 ev361 | = -1j1.42 = = = = = = = =
modest-catch-up        400  60 f6  v0 m5719  e+0.2(+1) u-43 j+0.03 q+0.1 s-0.01 ev343 | +18 = = +3 = = = -2j7.35 +0 +7
needs-late-base        400 245 f6  v0 m5973  e-0.1(-0) u+7 j+0.01 q+0.0 s+0.00 ev368 | -5 -1j1.42 +3 +3 -2 +3 +5j2.08w0.66 -1 +14 +10
needs-mainstay         400 258 f6  v0 m5724  e-2.4(-3) u-47 j+0.07 q-0.3 s-0.10 ev350 | +10 -1j1.42 +6 -1 -1 +4 +5w0.65 -5 -6 +6
origin-gone-sooner     400 162 f7  v0 m6040  e-1.5(-4) u+84 j-0.01 q-0.0 s-0.02 ev348 | = = -2 -1 = = = = = =
origin-redial          400 147 f7  v0 m5949  e-2.0(-5) u+40 j-0.02 q+0.1 s+0.04 ev541 | = = -7 = = = = = = =
piece-wakes-playout    400   0 f6  v0 m6026  e+0.0(+0) u+0 j+0.00 q+0.0 s+0.00 ev386 | = = = = = = = = = =
probe                  400 280 f6  v0 m5579  e-0.3(-1) u-32 j-0.00 q-0.3 s-0.03 ev335 | +6 +1j1.42 -191w0.73 -0 -5 -0 -5 -4U1E1 -1 +2
probe-more             400 241 f5  v0 m5412  e+0.4(+1) u-38 j+0.01 q-0.2 s-0.06 ev338 | +0 -1j1.42 -104 +2 -1 +2 +0 +1 +1 -1
progress-extends       400 175 f8  v0 m5744  e+0.0(+0) u-27 j+0.03 q-0.2 s-0.04 ev376 | -4 = +5 -0 -3j2.08 -4 -3 -5 +6 =
promised               400 316 f6  v0 m5250  e+0.8(+2) u-77 j+0.01 q-0.1 s-0.09 ev344 | -2 +3j1.42 +8 +2 -4 +5 +7w0.67 -1 +1 -11
queued-fetches         400  28 f6  v0 m6096  e-0.3(-1) u+153 j-0.01 q+0.2 s+0.03 ev362 | = = = = = = = = = =
queued-inviters        400  18 f6  v0 m5878  e-0.3(-1) u+11 j+0.02 q+0.1 s+0.01 ev370 | = = = = = = = = = =
queued-saves           400  18 f7  v0 m5744  e-0.7(-1) u+32 j-0.00 q+0.5 s+0.01 ev371 | = = = = = = = = = =
quickest-receipt       400 323 f7  v0 m6106  e-0.9(-1) u-31 j+0.05 q-0.4 s-0.04 ev328 | +10 -1 +8 -1 -4 -6 -1j2.23 -10 +8 +1
quiet-is-overdue       400 176 f6  v0 m5622  e+0.1(+0) u-43 j+0.00 q+0.0 s-0.07 ev338 | -4 +1j1.42 -1 -1 +1j2.23 +0 -0w0.62 +1 +7 -3
reach-out              400 200 f8  v0 m4990  e+0.2(+1) u-48 j-0.02 q-0.1 s-0.06 ev387 | = +4 +3 = = = = -3 +3 +3
refusals-count         400 181 f7  v0 m5763  e+0.1(+0) u-21 j+0.00 q+0.2 s-0.00 ev319 | +6 -1 +7 -2 -5j2.08 +3 -9j2.25 -3 -0 +2
refusing               400 132 f8  v0 m6061  e+0.4(+1) u-58 j+0.02 q-0.2 s-0.04 ev391 | -2 -1j1.42 +10 +1 -2 +5 -10 -3 -18 +3
relieve-dials          400  55 f7  v0 m5849  e-0.1(-0) u+31 j+0.01 q+0.1 s+0.01 ev364 | +3 = = = +1j2.22 -3 +2w0.48 -3 -1 =
relieve-forgives       400  36 f5  v0 m5521  e-0.1(-0) u-22 j+0.01 q+0.1 s+0.00 ev366 | +0 = = = +0j2.25 +1 +1 -2 +9 =
rescue-spare-slot      400 239 f5  v0 m5597  e+0.5(+1) u-39 j+0.03 q-0.1 s-0.02 ev363 | +11 -0 +2 +0 -1j2.25 +2 -8 -3 -5 -13
rescue-tight-limit     400  87 f6  v0 m5174  e-0.0(-0) u-103 j+0.03 q-0.0 s-0.00 ev288 | = +1j1.42 = +2 = = = -6 -3 +2
rescue-weight          400 198 f7  v0 m5649  e+0.9(+2) u-2 j-0.00 q-0.3 s-0.02 ev345 | -1 +0j1.42 -7 -1 +0j2.08 -9 +1 -2 -2 +7
resuming-keeps-place   400   4 f6  v0 m5984  e-0.1(-1) u-1 j+0.00 q+0.0 s+0.01 ev381 | = = = = = = = = = =
retract-witness        400  15 f6  v0 m5450  e+0.1(+0) u-9 j+0.02 q-0.0 s+0.01 ev358 | = = = = = = = = -3 =
reunion                400 145 f8  v0 m5724  e-0.1(-0) u-13 j-0.01 q+0.1 s-0.04 ev399 | = +1j1.42 +2 = +1j2.22 -7 +1 -6 +0 +0
ripe-by-progress       400 320 f5  v0 m4729  e-0.4(-1) u-83 j+0.08 q+0.1 s-0.23 ev332 | +11 +1j1.42 +6 +1 -0j2.25 +4 -2 +1 +3 +11
root-samples           400 315 f8  v0 m5574  e-0.0(-0) u-54 j+0.03 q+0.1 s-0.09 ev333 | +15 +1j1.42 +2 +3 -5j2.23 +2 -1 -1 +4 +6
root-speed             400 151 f7  v0 m6084  e+1.6(+3) u+8 j+0.01 q-0.0 s-0.40 ev375 | +24 +1j1.42 +5 -1 +0j2.23 -3 -9 -7j6.55 +7 -2
rotate                 400  20 f7  v0 m6399  e-0.9(-1) u+57 j+0.03 q+0.1 s+0.02 ev362 | = = = = = = = = = =
served-since           400   1 f6  v0 m6026  e-0.0(-1) u+0 j+0.00 q+0.0 s+0.00 ev386 | = = = = = = = = = =
settle                 400 274 f6  v0 m5173  e+1.9(+3) u-1 j-0.03 q+0.1 s-0.10 ev420 | +4 +4j1.42 +19 +0 -3 -7 -9 -2 +1 +19
short-delay-rounds     400 111 f7  v0 m5822  e-1.2(-3) u-21 j+0.04 q-0.1 s+0.06 ev371 | = = = = = -5 = = = =
skipping-fails         400  61 f6  v0 m5365  e+0.3(+1) u-19 j+0.03 q-0.1 s+0.00 ev313 | = +0 = = = = = -1 = -6
slow-handshake         400 145 f6  v0 m6187  e+0.0(+0) u-14 j+0.01 q-0.1 s-0.01 ev333 | = +1 = = -7j2.25 -1 -2w0.55 -4 +4 =
sole-origin            400  42 f7  v0 m5791  e+0.1(+1) u-6 j-0.01 q+0.0 s-0.00 ev373 | = = = = = = = = = =
speed-priority         400 296 f8  v0 m5284  e+0.9(+2) u-46 j-0.02 q-0.1 s-0.13 ev354 | +12 -2 +2 -1 -1j2.22 +3 +1w0.60 -1U1 +1 +5
stale                  400 125 f7  v0 m5338  e-0.1(-0) u-8 j+0.01 q-0.1 s+0.00 ev356 | = = -4 = = = = = = -3
stalled-deserts        400 106 f5  v0 m6028  e+0.2(+1) u+21 j+0.01 q+0.1 s-0.09 ev386 | +24 = +1 = = = -0 -2 +5 =
start-left             400 139 f5  v0 m6099  e-0.2(-1) u-15 j+0.00 q+0.0 s-0.05 ev357 | +4 -1 +6 -4 -3 -7 +2w0.54 -4 +1 +7
start-priority         400 321 f8  v0 m5847  e+0.4(+1) u-31 j+0.07 q-0.2 s-0.10 ev329 | +10 -2j1.42 +15 +3 -3 -4 -3j2.14 -2 -1 +3
start-slots            400 323 f8  v0 m5555  e+0.2(+0) u+41 j+0.01 q-0.1 s-0.10 ev319 | +2 +2 +7 -0 -6 -10 -5 -3 +0 +1
starved-does-not-recruit 400 204 f7  v0 m4589  e+0.7(+1) u-50 j+0.01 q-0.0 s-0.05 ev299 | = +2 -1 = = = +2 = -0 +7
starved-lifts          400   2 f6  v0 m5847  e+0.0(+0) u+0 j-0.00 q+0.0 s+0.00 ev386 | = = = = = = = = = =
strained-base-only     400  84 f6  v0 m5800  e+0.3(+1) u-2 j-0.00 q+0.1 s-0.04 ev378 | = +3 = = = = -3 = = +2
stuck-witness          400  47 f8  v0 m5797  e+0.0(+0) u+10 j+0.02 q-0.2 s+0.00 ev402 | -3 = = = -1 = = -4 -3 =
sure-of-limit          400  55 f7  v0 m5686  e-0.5(-1) u-4 j+0.03 q+0.1 s+0.15 ev391 | +3 +2j1.42 +6 -9 -6 -9U1 +1 = = +7
suspect                400 152 f6  v0 m5348  e-0.1(-0) u+6 j-0.02 q+0.1 s-0.01 ev344 | -0 +1 = = -3j2.08 -6 +0 -2 -3 =
tell-aim               400 301 f6  v0 m5875  e-0.6(-1) u+66 j+0.01 q+0.1 s+0.05 ev341 | +11 +1j1.42 -3 +1 -3 -6 +5w0.66 -2 -4 +4
trouble                400 213 f9  v0 m5784  e+4.1(+6) u+16 j+0.03 q-0.0 s+0.04 ev383 | +2 -4j1.42 -56 -0 +3 -1 -1j2.16 -2 +4 -12
underfed-spends        400  53 f7  v0 m5745  e+0.2(+1) u-21 j+0.03 q-0.2 s-0.01 ev383 | = = = = = = = = = =
unproven               400 216 f8  v0 m5434  e+0.4(+1) u-61 j-0.02 q+0.1 s-0.07 ev336 | +11 +3j1.42 +7 +1 -0j2.08 +4 +2j2.16 -6 +1 +4
unresponsive           400 230 f6  v0 m5730  e+0.7(+2) u-62 j-0.02 q-0.1 s-0.18 ev313 | +7 +1j1.42 +8 +0 -1 -2 -6 -3 +2 +3
urgent-receipt         400 251 f7  v0 m6044  e-0.1(-0) u-2 j+0.00 q-0.0 s-0.06 ev355 | +7 +1j1.42 +4 -1 -1 -4 -5j2.25 -3 +2 -0
watching-defers-less   400 143 f7  v0 m5748  e+0.4(+1) u-14 j-0.03 q-0.1 s-0.09 ev396 | = -1j1.42 = = -1j2.08 = -2 -1 +6 +6
welcome-parent         400 153 f6  v0 m5127  e+0.2(+1) u-30 j+0.02 q-0.3 s-0.03 ev400 | +15 +0j1.42 +3 +1 -1 = +2 -0 -10 -3
widespread             400 272 f7  v0 m5955  e+0.7(+1) u-36 j+0.01 q+0.0 s-0.08 ev356 | +1 +1 +1 +6 -3 +8 -1 -2 -12 +10
```

## In groups, the same seeds and 400 more

```text
gA,blind-dials,guessed-dials,idle-dial-share,underfed-spends
gB,retract-witness,starved-lifts,miss-manifest-excuse,relieve-forgives,lately-choked,stuck-witness,slow-handshake,suspect,piece-wakes-playout,sole-origin
gC,gathered-depth,local-queue-estimate,quiet-is-overdue,progress-extends,urgent-receipt,served-since,doubtful,widespread,ripe-by-progress,excuse-lag,cramped
gC2,rescue-spare-slot,speed-priority,make-way,needs-late-base,rescue-weight
gD,deserted,stale,asking-cost,root-speed
gE,least-children,idle-takes-children,keep-poor-parents,skipping-fails,starved-does-not-recruit,unproven,reunion,lost-while-starved,unresponsive
gF,heard-all,root-samples,early-sample,entry-lateness,watching-defers-less,resuming-keeps-place,hurry
gF2,promised,guessed-cover,granted,welcome-parent

                       n chg fail viol miss dEff(z) dU99 dJoin dQ dSw ev | choke:600:2 doomsayers-tight:2000:2 fast-exodus:2000:2 herd:2000:2 hostile:2000:2 island:600:2 narrow:600:2 overload:2000:2 rough:2000:2 rtc-cup-final:2000:2 rtc-exodus:2000:2 rtc-low-delay:2000:2 rtc-match-day:2000:2 rtc-overload:2000:2 rtc-tight:2000:2 thin:600:2
base                   800   0 f11 v0 m12722 e+0.0(+0) u+0 j+0.00 q+0.0 s+0.00 ev841 | 0.896 0.770 0.946 0.937 0.844 0.927 0.900 0.757 0.903 0.833 0.842 0.817 0.838 0.677 0.682 0.861
gA                     800 577 f18 v0 m12663 e+0.4(+1) u-7 j+0.02 q-0.1 s-0.02 ev757 | -1U1E1 -5 +1 -4 +3 +7 -0 -0 +6 +0 -4 +1 -0 -8 -2 +1
gB                     800 344 f13 v0 m12254 e+0.9(+1) u-83 j-0.01 q-0.4 s-0.02 ev751 | -0 = = = +2 = +0 = = +1 -2 -0 -1 -3 +2 -2
gC                     800 635 f13 v0 m11848 e+1.3(+2) u-105 j+0.00 q-0.5 s-0.19 ev828 | -3 -37 +2 -3 +3 +2 -2 -8 +6 +1 -3 +3 -1 -3 -24 +0
gC2                    800 628 f18 v0 m15341 e-0.2(-0) u+71 j+0.04 q+0.6 s-0.05 ev817 | +2 -3 +0 -2 +0 -1 -1 -2 +8 +5 -5j1.99 -12 +2j2.15 -1U5 -5 -1
gD                     800 468 f14 v1 m12891 e+3.7(+8) u+19 j+0.00 q+0.0 s-0.60 ev816 | -2w0.98 +17j6.35 +0 -3 +1 -1 -1 +5 +7 +5j2.15 -3 -1E1 -4 +1 +12 -1
gE                     800 633 f10 v0 m11384 e+1.9(+3) u-171 j+0.02 q-0.3 s-0.01 ev707 | -2 -6 +1 -2 -0 -15 +0 -1 +10 +0 -2 -1 -2U2 -2 -3 -0
gF                     800 654 f12 v0 m12155 e-0.2(-0) u-146 j+0.09 q-0.5 s+0.16 ev855 | -1 -2 +4 -1 -0 -9 -2 +2 +8 +2 +2j1.99 -1E1 -3w0.49 +1 -3 +1
gF2                    800 635 f9  v0 m11222 e+0.6(+1) u-86 j+0.03 q-0.1 s-0.03 ev706 | +1 -4j7.15 +2 -1 +3 +2 -1 -2 +9 +3j2.15 -3 -1E1 +1 -12j7.20 +3j6.75 +1
```

## Behind failing links

56 runs each of `scenarios/extra/trickle.toml`, with the download or the upload cut to between 0.1 and 60 kbps: mean efficiency, and the variants with a violation.

```text
asking-cost 56 0.9111 
base 56 0.9066 
blind-dials 56 0.9055 
excuse-lag 56 0.9047 
gB 56 0.9058  bothw
gather-rounds 56 0.9057  u10w
gathered-depth 56 0.9061 
guessed-dials 56 0.9066 
keep-poor-parents 56 0.9109 
late-manifest-blames 56 0.9068 
lately-choked 56 0.9072 
miss-manifest-excuse 56 0.9066 
piece-wakes-playout 56 0.9066  bothw
relieve-dials 56 0.9061 
relieve-forgives 56 0.9065 
retract-witness 56 0.9066 
slow-handshake 56 0.9069 
sole-origin 56 0.9057 
starved-lifts 56 0.9065 
stuck-witness 56 0.9058 
suspect 56 0.9060 
```

## The deletions together (K), and with one more, explorer seeds from 3000801

```text
K,retract-witness,starved-lifts,miss-manifest-excuse,relieve-forgives,lately-choked,stuck-witness,slow-handshake,suspect,sole-origin,guessed-dials,least-children,idle-takes-children,keep-poor-parents,skipping-fails,starved-does-not-recruit,unresponsive,entry-lateness,hurry,root-samples

                       n chg fail viol miss dEff(z) dU99 dJoin dQ dSw ev | doomsayers-tight:1500:2 doomsayers-tight:1500:3 narrow:600:3 rtc-match-day:1000:3 rtc-overload:1000:3 rtc-tight:1500:2 rtc-tight:1500:3
base                   400   0 f4  v0 m3330  e+0.0(+0) u+0 j+0.00 q+0.0 s+0.00 ev338 | 0.778 0.760 0.905 0.834 0.707 0.681 0.687
K                      400 308 f7  v0 m3595  e+0.8(+1) u+10 j-0.04 q+0.4 s+0.06 ev352 | -9 +21 -1 +5 +0 +2 +8
K+asking-cost          400 308 f6  v0 m3725  e+1.0(+1) u+17 j-0.04 q+0.3 s+0.04 ev352 | -9 +21 -1 +5 +0 +2 +8
K+cramped              400 308 f7  v0 m3707  e+0.1(+0) u+15 j+0.00 q+0.0 s-0.03 ev334 | -4 +29 -2 +3 -0U1E1 +7 +3
K+deserted             400 309 f6  v0 m3568  e+1.3(+2) u+11 j-0.02 q+0.4 s-0.05 ev355 | -9 +21 -1 +4 +4 +2 +4
K+doubtful             400 304 f8  v0 m3543  e+0.4(+1) u-27 j+0.02 q+0.3 s-0.11 ev360 | +1 +24 -2 +4U1 +1U1 -0 -2
K+excuse-lag           400 307 f6  v0 m3499  e+0.5(+1) u-6 j-0.01 q+0.3 s+0.00 ev346 | -16 +32 +1 +2 -1 -2 -4
K+gathered-depth       400 307 f6  v0 m3734  e+1.1(+2) u+32 j-0.03 q+0.2 s+0.01 ev378 | -9 +21 -2 +2 +4 +2 +8
K+local-queue-estimate 400 302 f6  v0 m3372  e+0.3(+0) u-9 j+0.01 q+0.3 s-0.04 ev349 | -4 +17 +1 +1 +2 +6 +7
K+progress-extends     400 306 f7  v0 m3577  e+0.5(+1) u+30 j-0.00 q+0.3 s-0.08 ev340 | -9 +21 -1 +5 -1 +4 +8
K+quiet-is-overdue     400 308 f9  v0 m3201  e+1.0(+1) u-8 j-0.00 q+0.3 s-0.02 ev319 | -7 +23 -1 +2 +1 +7 -2
K+ripe-by-progress     400 302 f4  v0 m3429  e-0.4(-1) u-9 j-0.00 q+0.6 s-0.23 ev300 | -45 -20 -1 +1 -5 -26 -40
K+root-speed           400 308 f7  v0 m3408  e+1.8(+2) u+15 j-0.04 q+0.3 s-0.38 ev345 | +13 +37 -2 +6 +7 +18 +17
K+stale                400 307 f6  v0 m3596  e+1.2(+2) u+12 j-0.03 q+0.2 s-0.01 ev363 | -4 +30 -1 +2 +4 +2 +3
K+urgent-receipt       400 302 f7  v0 m3433  e+0.3(+0) u+17 j-0.01 q+0.2 s-0.04 ev352 | -9 +34 +0 -1 +5U1E1 +6 +10
K+widespread           400 306 f6  v0 m3302  e+1.1(+2) u-2 j+0.01 q+0.7 s-0.04 ev323 | -2 +20 -1 +2U1j2.53 -0 +4 +6
```
