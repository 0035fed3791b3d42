// This is only compiled and bundled, as by a site that keeps its own player.
import { Mesh, type Stats } from "layermesh-player/loader";

declare const hls: object;

const mesh = new Mesh({ link: "https://live.example.org", sharing: 3, bar: document.querySelector("output") });
mesh.attachHls(hls);
mesh.addEventListener("state", () => {
  const { fromMesh, played }: Stats = mesh.stats();
  document.title = mesh.state === "carrying" ? `${fromMesh / played}` : mesh.state;
});
