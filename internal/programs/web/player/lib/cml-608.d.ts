// The part of cml-608.js that the player uses.

export interface CaptionScreen { rows: { isEmpty(): boolean }[]; getDisplayText(): string }
export interface Channel { newCue(start: number, end: number, screen: CaptionScreen): void }

export class Cta608Parser {
  constructor(field: number, first: Channel, second: Channel);
  addData(time: number, pairs: number[]): void;
  cueSplitAtTime(time: number): void;
}

export function extractCta608DataFromSample(view: DataView, offset: number, size: number): number[][];
