// Only `make compare` installs these, so their own types are not at hand.

declare module "bittorrent-tracker/server";
declare module "hls.js";
declare module "p2p-media-loader-hlsjs";
declare module "p2p-media-loader-core";
