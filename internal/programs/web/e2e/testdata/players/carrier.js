// Has the loader's carrier between a peer and a player that do as they are told, on a clock that is held. Files last a second.

const [{ Carrier }, { Guard }, { List }, { demand }] =
  await Promise.all(["carrier", "guard", "list", "version"].map((name) => import(`/loader/${name}.js`)));

let clock = 0;
performance.now = Date.now = () => clock;
const turn = () => new Promise((resolve) => setTimeout(resolve));

/** @param {any} [settings] */
function joined({ size = 100e3, ms = 40, best = 0 } = {}) {
  /** @type {any} */
  const peer = {
    download: 0, unwant() {}, answer() {}, setUpload() {}, leave() {},
    want(/** @type {string} */ name, /** @type {number} */ within) {
      peer.within ??= within;
      peer.wanted = name;
    },
    stats: () => ({ fromPeers: 0, fromOrigin: 0, parents: 1, download: peer.download }),
  };
  const core = {
    find: () => ({ link: "link", name: "high/1.ts", parts: 2, segment: 1000 }),
    join: (/** @type {any[]} */ ...[, , events]) => Object.assign(peer, { events }),
  };
  const carrier = new Carrier({ included: true, core }, () => 0);
  /** @type {any} What the player and the CDN are like. A story changes it as it goes. */
  const world = { size, ms, wait: 50, tailMs: 2, inHand: 7, folder: "/live", verdict: "whole", refused: false, asked: [], slowed: "" };
  const errand = () => ({
    url: `${world.folder}/high/1.ts`, signal: new AbortController().signal, began: clock, best,
    video: { played: [0], currentTime: 0, playbackRate: 1, buffered: { length: 1, start: () => 0, end: () => world.inHand } },
    async get(/** @type {any} */ span) {
      world.asked.push(span?.from);
      const bytes = new Uint8Array(span ? span.to - span.from : world.size);
      return { bytes, status: span ? 206 : 200, wait: world.wait, ms: bytes.length < world.size ? world.tailMs : world.ms, etag: world.etags?.pop() };
    },
    slowed: (/** @type {number} */ rate, /** @type {number} */ factor) => (world.slowed = `${Math.round(rate)} ${Math.round(factor)}`),
  });
  const loaded = (/** @type {object} */ request) => carrier.loaded(request, { size: world.size, wait: world.wait, ms: world.ms, etag: "tag" });
  loaded(errand());

  // file has the player ask for one, a second later. The mesh brings all of it that is asked, but for some ranges.
  async function file(ranges = [[world.size - 5000, world.size]], signed = world.size) {
    clock += 1000;
    peer.wanted = "";
    const request = errand(), taken = carrier.take(request), { wanted } = peer;
    if (wanted) {
      ranges.forEach(([from, to], id) => peer.events.get(id, wanted, from, to, to === signed));
      await turn();
      peer.events.done(wanted, world.verdict, new Uint8Array(world.size), world.size - 5000);
    }
    const got = await taken;
    if (!got && !world.refused) loaded(request);
    carrier.everySecond();
    return got;
  }

  // files returns how many came from the mesh.
  async function files(/** @type {number} */ count, /** @type {(i: number) => unknown} */ before = () => {}) {
    let signed = 0;
    for (let i = 0; i < count; i++) {
      before(i);
      if ((await file())?.signed) signed++;
    }
    return signed;
  }
  return { peer, carrier, world, file, files };
}

const told = (/** @type {any} */ { wait, ms }) => [wait, ms].map(Math.round).join(" ");

/** @param {object} change */
function tail(change) {
  const { world, file } = joined();
  Object.assign(world, change);
  return file().then(told);
}

/** @param {number} download */
async function lineIsFull(download, inHand = 4) {
  const { peer, carrier, world, file } = joined();
  await file();
  peer.download = download;
  carrier.everySecond();
  const { state } = carrier;
  Object.assign(world, { ms: 1000, inHand });
  if (!carrier.swarm) await file();
  return `${state} ${world.slowed}`.trim();
}

/** @param {number[]} course what the player has in hand at each request */
async function buffer(course, refused = false) {
  const { carrier, world, files } = joined();
  Object.assign(world, { verdict: "not_carried", refused });
  await files(course.length, (i) => (world.inHand = course[i]));
  return carrier.state;
}

const WHOLE = { bytes: new Uint8Array(9), status: 200 }, never = () => new Promise(() => {});

/**
 * guarded says how a request ends, given what the rest of the loader does with it.
 * @param {(errand: any) => unknown} take
 * @param {any} [settings]
 */
async function guarded(take, { prepare = () => "the file", span = undefined, get = never } = {}) {
  let failed = "";
  const guard = new Guard({ take, givesUp: () => true, fail: () => (failed = ", and failed") }, () => ({ span, get }));
  return `${(await guard.take(prepare)) ?? "its own request"}${failed}`;
}

const thrower = () => {
  throw new Error("a bug");
};

/** @type {Record<string, () => unknown>} */
const stories = {
  async within() {
    const { peer, file } = joined();
    await file();
    return peer.within;
  },
  usual: () => tail({}),
  late: () => tail({ wait: 2500 }),
  broken: () => tail({ tailMs: 2500 }),
  full: () => lineIsFull(90),
  stocked: () => lineIsFull(90, 7),
  ample: () => lineIsFull(2000),
  async hiccups() {
    const { peer, carrier, file } = joined(), states = [];
    await file();
    for (let i = 0; i < 2; i++) {
      peer.download = 90;
      carrier.everySecond();
      peer.download = 0;
      await file();
      states.push(carrier.state);
    }
    return states.join(" ");
  },
  filling: () => buffer([2, 2.6, 3.2, 3.8, 4.4]),
  steady: () => buffer([4, 4, 4, 4]),
  losing: () => buffer([7, 1.9, 1.5, ...Array(12).fill(3)]),
  slipping: () => buffer([7, 7, 6.2, 5]),
  jittery: () => buffer([7, 6.2, 7, 6.2, 7, 6.2]),
  close: () => buffer(Array(30).fill(1.5)),
  closer: () => buffer([9, 1.9, 1.5, ...Array(30).fill(4)]),
  lapsed: () => buffer([7, ...Array(40).fill(0)], true),
  async checked() {
    const { world, file } = joined();
    await file([[0, world.size]]);
    return world.asked[0];
  },
  async stalls() {
    const { carrier, world, file, files } = joined();
    await file();
    for (let i = 0; i < 3; i++) carrier.stock.stalled();
    world.inHand = 6.5;
    return `${await files(3)} ${await files(120) > 60}`;
  },
  async pauses() {
    const { peer, carrier, file } = joined();
    carrier.stock.paused(1500);
    await file();
    return Math.round(peer.within / 500) / 2;
  },
  async wary() {
    const { peer, world, file } = joined();
    world.wait = 2550;
    await file();
    peer.within = undefined;
    await file();
    return Math.round(peer.within / 500) / 2;
  },
  async rangeless() {
    const { carrier, world, file, files } = joined();
    world.verdict = "no_ranges";
    const first = `${await file()} ${carrier.state}`;
    world.verdict = "whole";
    await files(10);
    return `${first} ${carrier.state}`;
  },
  async retries() {
    const { carrier, world, file, files } = joined(), states = new Set();
    world.verdict = "no_ranges";
    await file();
    await files(400, () => {
      world.verdict = carrier.swarm ? "no_ranges" : "not_carried";
      states.add(carrier.state);
    });
    return `${world.asked.length >= 8 && world.asked.length <= 24} ${[...states]}`;
  },
  async differs() {
    const { carrier, world, file, files } = joined();
    Object.assign(world, { verdict: "differs", folder: "/token" });
    await file();
    world.verdict = "whole";
    carrier.reset();
    return `${await files(600, (i) => (world.folder = `/token${i}`))} ${carrier.state}`;
  },
  async backup() {
    const { carrier, world, file, files } = joined();
    Object.assign(world, { verdict: "differs", size: 99e3 });
    await file([[0, 100e3]], 100e3);
    const { state } = carrier;
    world.verdict = "whole";
    await files(10);
    return `${state} ${carrier.state}`;
  },
  async advert() {
    const { world, files } = joined();
    await files(2);
    Object.assign(world, { verdict: "differs", folder: "/ads" });
    await files(5);
    Object.assign(world, { verdict: "whole", folder: "/live" });
    return (await files(20)) > 10;
  },
  async etags() {
    const { carrier, world, file } = joined();
    world.etags = ["one", "another"];
    return `${await file([[0, 9000], [90e3, 100e3]])} ${carrier.state}`;
  },
  tokens() {
    const { world, files } = joined();
    return files(20, (i) => (world.folder = `/expires=${i}/live`));
  },
  async slate() {
    const { peer, carrier, world, files } = joined({ size: 10e3, ms: 4 });
    await files(5);
    Object.assign(world, { size: 100e3, ms: 40 });
    await files(5);
    peer.download = 90;
    carrier.everySecond();
    return carrier.state;
  },
  async recovers() {
    const { world, file, files } = joined({ ms: 300, best: 600 });
    await files(20);
    world.ms = 30;
    let seconds = 1;
    while ((await file()).ms > 100 && seconds < 200) seconds++;
    return `${seconds <= 8} ${told(await file())}`;
  },
  async regrows() {
    const { world, file, files } = joined({ ms: 300, best: 600 });
    await files(20);
    let seconds = 0, got;
    do {
      got = await file();
      if (!got.signed) world.ms *= 0.7;
    } while (got.ms > 80 && ++seconds < 200);
    return seconds < 20;
  },
  async stranded() {
    const { carrier, world, files } = joined();
    await files(20);
    const before = carrier.lost;
    world.verdict = "not_carried";
    await files(20);
    return `${before} ${carrier.lost}`;
  },
  lot: () => new Set(Array.from({ length: 40 }, () => {
    const list = new List(() => {});
    list.hear({ edition: 1, rollout: 50 });
    return list.included;
  })).size,

  whole: () => guarded(async () => WHOLE),
  throws: () => guarded(thrower),
  rejects: () => guarded(async () => thrower()),
  unprepared: () => guarded(async () => WHOLE, { prepare: thrower }),
  part: () => guarded(async () => ({ ...WHOLE, status: 206 })),
  short: () => guarded(async () => ({ ...WHOLE, signed: true }), { span: { from: 0, to: 10 } }),
  hung: () => guarded(never),
  patient: () => guarded((errand) => errand.get(undefined, errand.signal), {
    get: () => new Promise((resolve) => setTimeout(resolve, 2500, WHOLE)),
  }),
  async prompt() {
    const { carrier } = joined();
    return carrier.givesUp({}, true);
  },
  silent: () => guarded((errand) => errand.get({ from: 5, to: 9 }, errand.signal)),
  slow: () => guarded((errand) => errand.get({ from: 5, to: 6 }, errand.signal), {
    async get(/** @type {any[]} */ ...[, , heard]) {
      for (let i = 0; i < 30; i++) await new Promise((resolve) => setTimeout(resolve, 100)).then(heard);
      return WHOLE;
    },
  }),
  versions: () => [["hls.js", "1.3.5"], ["hls.js", "1.10.0-beta"], ["Shaka", "v4.16.0"], ["video.js", "8.9.0"], ["video.js"]].map(([player, version]) => {
    try {
      return demand(player, version) ?? "yes";
    } catch {
      return "no";
    }
  }).join(" "),
};

/** @type {Record<string, string>} */
const results = {};
for (const [name, story] of Object.entries(stories)) results[name] = await Promise.resolve().then(story).then(String, String);
Object.assign(window, { results });
