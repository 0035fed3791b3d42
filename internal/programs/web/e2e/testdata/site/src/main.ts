import "layermesh-player";
import type { Stats } from "layermesh-player";

const player = document.querySelector("layermesh-player")!;
const show = ({ layers, ladder }: Stats) => (document.querySelector("output")!.value = `${layers} of ${ladder}`);

player.src = new URLSearchParams(location.search).get("link")!;
player.addEventListener("layermesh:stats", (e) => show(e.detail));
player.addEventListener("playing", () => (document.title = `${player.name}, at ${player.videoHeight}p`));
document.querySelector<HTMLElement>("#accept")!.onclick = () => (player.sharing = 3);
if (location.search === "?own") import("./own");
