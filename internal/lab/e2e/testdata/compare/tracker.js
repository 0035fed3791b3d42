// p2p-media-loader's tracker.
//
//     node tracker.js ANNOUNCE_SECONDS

import Tracker from "bittorrent-tracker/server";

// Browsers are asked back five times in each interval.
new Tracker({ ws: true, http: false, udp: false, stats: false, interval: Number(process.argv[2]) * 5000 }).listen(8000);
