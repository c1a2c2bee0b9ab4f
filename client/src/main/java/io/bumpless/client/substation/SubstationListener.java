package io.bumpless.client.substation;

/**
 * The application's side of a substation client. Calls run on the event loop and must not block.
 */
public interface SubstationListener {

  /** Why a command is not handed over for execution. */
  enum WithholdReason {
    /** It arrived after its deadline. */
    LATE,
    /** It arrived more than one deadline before its tick, which has no accepted input. */
    EARLY,
    /** The command of a later tick was already handed over. */
    OUT_OF_ORDER,
    /** A command for its tick was already handed over, or it differs from the first copy. */
    DUPLICATE
  }

  /**
   * Hands over a command that is safe to execute: on time, at most once per tick, in tick order. A
   * tick whose own input was refused or unsent may have a command too.
   */
  default void executeCommand(Command command) {}

  /**
   * Reports a command that must not be executed. Equal copies from other gateways are not reported.
   */
  default void handleWithheldCommand(Command command, WithholdReason reason) {}

  /**
   * Reports whose input a tick has, before the tick's command, also if this client sent none. Ticks
   * can be out of order, and missing or repeated after an outage. Redundant clients whose payloads
   * differ can so agree on which of them executes a command.
   *
   * @param deadlineUs the time from the start of the tick until its command is late
   */
  default void handleSeal(String substation, long tick, SealedInput input, long deadlineUs) {}

  /** Reports the status of a sent cycle, exactly once, at its deadline at the latest. */
  default void handleStatus(String substation, long tick, CycleStatus status) {}

  /**
   * Reports the final result of a cycle: of every sent one, and of unsent ones for which a gateway
   * sent something. After an outage, results are not in tick order.
   */
  default void handleResult(CycleResult result) {}

  /**
   * Reports that {@code substation} has missed the configured count of consecutive cycles. For a
   * substation that has received a command and never sent an input, each tick without an on-time
   * command is a missed cycle.
   */
  default void enterFailSafe(String substation) {}

  /** Reports the first cycle that is on time after {@link #enterFailSafe}. */
  default void leaveFailSafe(String substation) {}

  /** Reports a request that {@code gateway} rejected, or a wrong setting. It is also logged. */
  default void handleRejection(String gateway, String reason) {}
}
