// The earliest players that the loader attaches to. The tests play in these, and in the newest.

const LEAST = { "hls.js": "1.4", Shaka: "5.0", "video.js": "8.10" };

export class Unsupported extends Error {}

/**
 * @param {keyof typeof LEAST} player
 * @param {unknown} version
 */
export function demand(player, version) {
  const [number] = `${version}`.match(/\d+\.\d+/) ?? [];
  if (number && number.localeCompare(LEAST[player], "en", { numeric: true }) >= 0) return;
  throw new Unsupported(`the loader needs ${player} ${LEAST[player]} or later, and this is ${number ?? "earlier"}. It plays from its CDN.`);
}
