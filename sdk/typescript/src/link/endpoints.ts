/** The addresses that were given or have been learned, and the order in which to try them. */

import { isRetryable } from "../errors.js";
import * as pb from "../pb.js";
import { shuffled } from "./dial.js";

/** What is known of the stream that is being left, or has been lost. */
export interface Leaving {
  address: string;
  tryFirst?: string;
  /** Its stream is still open, so a gateway's own address would only lead back there. */
  isHeld: boolean;
  isMerelyUnavailable: boolean;
}

function isRefusal(why: pb.Problem): boolean {
  return !isRetryable(why) || why.code === pb.Code.OVERLOADED;
}

export class Endpoints {
  readonly #given: Set<string>;
  /** The one that was tried longest ago is first. */
  #order: string[];
  /** The cluster's list, with an entry for each gateway. */
  #listed: readonly string[] = [];
  /** Why the last attempt at an address failed, if it did. */
  readonly #failures = new Map<string, pb.Problem>();
  readonly #drills = new Set<string>();

  constructor(
    given: readonly string[],
    private readonly learns: boolean,
  ) {
    this.#given = new Set(given);
    this.#order = shuffled(this.#given);
  }

  get count(): number {
    return this.#order.length;
  }

  get addresses(): readonly string[] {
    return this.#order;
  }

  get hasList(): boolean {
    return this.#listed.length > 0;
  }

  learn(listed: readonly string[]): void {
    this.#listed = listed;
    if (!this.learns) return;
    const isKnown = (address: string) => this.#given.has(address) || listed.includes(address);
    this.#order = this.#order.filter(isKnown);
    for (const address of this.#failures.keys()) if (!isKnown(address)) this.#failures.delete(address);
    for (const address of listed) {
      if (!this.#order.includes(address)) this.#order.splice(Math.floor(Math.random() * (this.count + 1)), 0, address);
    }
  }

  noteTried(address: string): void {
    if (this.#order.includes(address)) this.#order = [...this.#order.filter((other) => other !== address), address];
  }

  noteOutcome(address: string, failure: pb.Problem | undefined): void {
    if (failure?.code === pb.Code.CONFLICT && this.#given.has(address)) this.#drills.add(address);
    else if (failure) this.#drills.delete(address);

    if (failure) this.#failures.set(address, failure);
    else this.#failures.delete(address);
  }

  forgetRefusals(): void {
    for (const [address, why] of this.#failures) if (isRefusal(why)) this.#failures.delete(address);
  }

  /** Whether every address that was given has last failed as a drill does. */
  areAllDrills(): boolean {
    return [...this.#given].every((address) => this.#drills.has(address));
  }

  /** Why no gateway would take a stream, if that has become clear. */
  refusal(): pb.Problem | undefined {
    const answers = this.#order.flatMap((address) => {
      const why = this.#failures.get(address);
      if (!why || isRefusal(why)) return [why];
      return this.#given.has(address) ? [undefined] : [];
    });
    const general = answers.find((why) => why?.holdsEverywhere);
    if (general) return general;
    const unauthenticated = answers.filter((why) => why?.code === pb.Code.UNAUTHENTICATED);
    if (2 * unauthenticated.length > answers.length) return unauthenticated[0];
    if (answers.includes(undefined)) return undefined;
    // One that is only full may have room later.
    return answers.find((why) => why?.code === pb.Code.OVERLOADED) ?? answers[0];
  }

  /** Each address that is worth trying, once. */
  round(leaving: Leaving | undefined): string[] {
    const rank = (address: string): number => {
      if (address === leaving?.tryFirst) return 0;
      if (address === leaving?.address) return 4;
      if (this.#failures.has(address)) return 3;
      return this.#listed.includes(address) ? 1 : 2;
    };
    const passedOver = leaving && this.#leadsBack(leaving) ? leaving.address : undefined;
    const ranked = this.#order.filter((address) => address !== passedOver).sort((a, b) => rank(a) - rank(b));

    // Given and learned addresses take turns, beginning with the kind of the best.
    const isLikeBest = (address: string) => this.#given.has(address) === this.#given.has(ranked[0] ?? "");
    const others = ranked.filter((address) => !isLikeBest(address));
    return [...ranked.filter(isLikeBest).flatMap((address) => [address, ...others.splice(0, 1)]), ...others];
  }

  #leadsBack({ address, isHeld, isMerelyUnavailable }: Leaving): boolean {
    const isOwn = isHeld && this.#listed.filter((listed) => listed === address).length === 1;
    return isOwn && (this.count > 1 || (isMerelyUnavailable && this.#listed.length > 1));
  }
}
