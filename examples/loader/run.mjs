// A broadcaster's own live stream, CDN and page, and beside them all that layermesh adds. See docs/developers/loader.md.
//
//   node run.mjs LAYERMESH_PROGRAM

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import express from "express";

const layermesh = process.argv[2] ?? "layermesh", folder = mkdtempSync(join(tmpdir(), "layermesh-example-"));
const [SITE, ORIGIN, ADMIN] = [3000, 3001, 3002].map((port) => `127.0.0.1:${port}`);

/** @type {import("node:child_process").ChildProcess[]} */
const children = [];
process.on("exit", () => (children.forEach((child) => child.kill("SIGKILL")), rmSync(folder, { recursive: true, force: true, maxRetries: 3 })));
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit());

/** @type {(program: string, ...args: string[]) => import("node:stream").Readable} */
function run(program, ...args) {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  children.push(child.on("error", (error) => (console.error(`${program} could not be run: ${error.message}`), process.exit(1))));
  return child.stdout;
}

// The broadcaster has these already: a packager that makes two renditions, and a CDN.
run("ffmpeg", ...`-nostdin -v error -re -f lavfi -i testsrc2=s=640x360:r=25 -f lavfi -i sine=r=48000 -map 0:v -map 1:a -map 0:v -map 1:a
  -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 50 -s:v:0 320x180 -b:v:0 400k -b:v:1 1500k -c:a aac -b:a 64k
  -f hls -hls_time 2 -hls_list_size 30 -hls_segment_type fmp4 -hls_flags delete_segments+independent_segments+temp_file -master_pl_name master.m3u8`.split(/\s+/),
"-var_stream_map", "v:0,a:0 v:1,a:1", join(folder, "cdn", "%v", "live.m3u8"));
// The site serves the loader itself, so that its page does not depend on the origin.
execFileSync(layermesh, ["player", join(folder, "page")]);
// The loader needs a strong ETag, and Express would give a weak one.
const site = express().use("/cdn", express.static(join(folder, "cdn"), { setHeaders: (reply, _, { ino, mtimeMs }) => reply.set("ETag", `"${ino}-${mtimeMs}"`) }))
  .use("/built", express.static(join(folder, "page", "built")))
  .use(express.static(fileURLToPath(new URL(".", import.meta.url))));
site.listen(Number(SITE.split(":")[1]), "127.0.0.1", (error) => error && (console.error(error.message), process.exit(1)));
while (!existsSync(join(folder, "cdn", "1", "live.m3u8"))) await setTimeout(200);

// These two are new. The origin's upload is small, so that even two tabs feed each other.
const data = join(folder, "origin"), admin = ["--origin", `http://${ADMIN}`, "--token-file", join(data, "ingest.token")];
await once(createInterface(run(layermesh, "origin", "--data", data, "--listen", ORIGIN, "--admin", ADMIN, "--upload-mbps", "4")), "line");
run(layermesh, "encode", `http://${SITE}/cdn/master.m3u8`, "--as-is", "--receipts", join(folder, "receipts"), ...admin);

console.log(`
Open http://${SITE}/ in two or three windows, and agree to share in each.
The dashboard is at http://${ADMIN}/, and its password is in ${join(data, "admin.token")}.
To turn the mesh off, and see the players go on:
  ${layermesh} rollout 0 --origin http://${ADMIN} --data ${data}
`);
