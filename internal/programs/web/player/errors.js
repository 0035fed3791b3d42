// What the player's parts throw, and catch.

/** The site is the cause, and trying again will not help. */
export class Forbidden extends Error {}

/**
 * A site's own code, such as its getTicket, may throw anything.
 * @param {unknown} thrown
 */
export const asError = (thrown) => (thrown instanceof Error ? thrown : new Error(`${thrown}`));
