// p2p-media-loader's origin: serves the folder that ffmpeg writes, and runs a tracker.
//
//     node origin.js FOLDER ANNOUNCE_SECONDS

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename, join } from "node:path";
import { gzipSync } from "node:zlib";
import Tracker from "bittorrent-tracker/server";

const [folder, announceSeconds] = process.argv.slice(2);

createServer(async (request, response) => {
  response.setHeaders(new Headers({ "Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "*", "Cache-Control": "no-store" }));
  try {
    const body = await readFile(join(folder, basename(request.url ?? "")));
    if (request.url?.endsWith(".m3u8")) response.setHeader("Content-Encoding", "gzip").end(gzipSync(body));
    else response.end(body);
  } catch {
    response.writeHead(404).end();
  }
}).listen(8080);

// Browsers are asked back five times in each interval.
new Tracker({ ws: true, http: false, udp: false, stats: false, interval: Number(announceSeconds) * 5000 }).listen(8000);
