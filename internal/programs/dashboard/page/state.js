// What the origin answers at /state. Rates are in bytes a second.

/** @typedef {"good" | "idle" | "warn" | "bad"} Level */
/** @typedef {{cause: string, level: Level, text: string, remedy: string}} Finding */
/** @typedef {{level: Level, title: string, findings: Finding[]}} Verdict */
/** @typedef {{id: number, title: string, state: string, planned?: string, start?: string}} Match */
/** @typedef {{now: string, on_air: boolean, matches: Match[]}} Listing */

/**
 * One second of the charts.
 * @typedef {object} Point
 * @property {number} at_ms
 * @property {number} audience
 * @property {number} margin
 * @property {number} playing
 * @property {number} base_only
 * @property {number} joining
 * @property {number} waiting
 * @property {number} queued_at_relays
 * @property {number} unreached
 * @property {number} lapsed
 * @property {number} off_air
 * @property {number[]} layers
 * @property {number} reports
 * @property {number | null} base_on_time
 * @property {number} children
 * @property {number} at_relays
 * @property {number | null} spare
 * @property {number} shown
 * @property {number} carried
 * @property {number} watched
 * @property {number} upload
 * @property {number} relay_upload
 * @property {number} cdn_upload
 * @property {number | null} saved
 * @property {number | null} in_site
 * @property {number | null} in_provider
 */

/**
 * A stream that is carried as it is.
 * @typedef {object} AsIs
 * @property {number} rollout_percent
 * @property {string} withheld
 * @property {boolean} in_break
 * @property {boolean} known whether all of its viewers are being counted
 * @property {number} saved_bytes in the latest showing
 * @property {{name: string, status: string, kbps: number, segment_ms: number, delay_ms: number, audience: number, upload: number}[]} tracks
 * @property {{uncounted_s: number, renditions: {name: string, file_bytes: number, range_bytes: number, encoder_bytes: number}[] | null}} showing
 */

/**
 * @typedef {object} State
 * @property {AsIs | null} as_is
 * @property {string} name
 * @property {string} link
 * @property {string} status
 * @property {boolean} on_air
 * @property {Verdict} verdict
 * @property {Listing | null} programme
 * @property {{address: string, cap: number, problem: string}} cdn
 * @property {number} seq
 * @property {number} delay_ms
 * @property {number} behind_ms from when the picture is made until it is shown, or 0 if the encoder does not say
 * @property {number[] | null} layers_kbps
 * @property {{renditions_kbps: number[] | null, shown_kbps: number[], bound: string, why: string}} ladder
 * @property {number} upload_limit
 * @property {number} saved_bytes
 * @property {string} self
 * @property {{address: string, leader: boolean, status: string, children: number, upload: number}[] | null} members
 * @property {{from: string, main: boolean, lost: boolean, dropped_ns: number, frozen_ns: number}[] | null} encoders
 * @property {{name: string, silent: boolean, ok: boolean, children: number, queued: number, upload: number}[] | null} relays
 * @property {{label: string}[] | null} actions
 * @property {boolean} summary whether there is one to link to
 * @property {Point[]} points
 * @property {number} at_ms
 * @property {number} span_ms
 */

export {};
