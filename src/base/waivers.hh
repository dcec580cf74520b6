#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

// What a scenario can be excused from. Only model/scenario/migration.cc excuses one.
namespace skein {

// Why something that could be read is refused.
enum class Flaw : uint8_t {
  kAmbiguousNumber,
  kPointBetweenSemicolons,
  kPointBetweenTabs,
  kSpreadsheetError,
  kLastRowIsTotal,
  kTotalAmongRows,
  kShortRow,
  kShiftedRow,
  kShiftedNumber,

  kCoordinateUnit,
  kUnclearCoordinates,
  kUnclearPoint,
  kNullPlace,
  kRepeatedList,
  kInnerWeight,

  kLateStart,
  kEarlyEnd,
  kClockLeap,
  kSeveralSubjects,
  kOutOfStep,
  kNotMilliseconds,
  kLongHole,
  kLongHoleWithoutDates,
  kShortHole,
  kImpossibleSpeed,
  kStrayFix,
  kLooksLikeFeet,
  kBesideFeet,

  kWrongGrid,
  kReservedName,
  kIdleSetting,
  kUndoneSetting,
  kSprayedUsers,

  kMissingStep,
  kRoutesOfAnotherTime,
  kTimeForSatellite,
  kBlackForNoData,
  kRoundedRow,
};

// The rules that give a scenario another meaning than it would have without them.
enum class Rule : uint8_t {
  kComments,         // A row that starts with # is one.
  kUnitsAsWritten,   // In a heading.
  kFilledColumns,    // An empty column gives way to one that means the same.
  kWholeXmlText,     // With its CDATA, and with ExtendedData in any namespace.
  kPlaceEntries,     // Places may be JSON or KML.
  kInnerPlaces,      // A JSON entry's place may be in an inner object, or beside other coordinates.
  kUnnamedGateways,  // They are numbered.
  kHemispheres,      // Columns of them give the signs.
  kPlaceholders,     // A nameless place at 0, 0 is left out.

  kEmptyFirstCells,   // They leave the link alone.
  kBothWaysColumn,    // It serves a direction whose own cell is empty.
  kRowsByThemselves,  // It does so even after that has had a value of its own.
  kUnansweredPings,   // A round trip of 0 is an empty cell.
  kXmlTracks,         // A track may be GPX or KML.
  kXmlTrackModes,     // Those are obeyed, and a point has only its own time.
  kFirstAltitude,     // The points above it take it, if nothing could climb there in time.
  kPressureAltitude,  // It stands in where a row lacks the other.
  kStaleFixes,        // A row that repeats the last fix is left out.
  kDatesInStep,       // Of an endpoint's track and trace.
  kPaceOfLossyLogs,   // A log keeps its pace however many of its rows are missing.
  kOwnUntilMeasured,  // A link keeps its settings until a trace's first row, and its delay until the first
                      // one.
  kHolesOfPings,      // Round trips have holes of their own, beside other columns.
  kHolesOfOneWay,     // A hole may follow a row in which only one direction is down.
  kPaceOfMergedLogs,  // Where several loggers' rows are merged, the fastest sets the pace.
  kPingsAsDue,        // A ping that was due while the link was up is missed, whatever rows lie between.
  kWholeGroundDelay,  // Until a trace's first delay, a ground link's own includes the least of any link.
  kQueueOfLastRow,    // A trace's last rate sizes the queue once it holds, and counts in no mean.
  kLogsAsStated,      // Holes go by sequence numbers or one step, and delays count from their sending.
  kProbes,            // A log of pings is its probes, in all its runs and up to both its ends.

  kSharedNumbers,  // Objects in different places all fly, though they have one number.
  kTagsInFilter,   // [DTC] is that text, if a name holds it.
  kDeclaredGrid,   // An element file's first line may give it.

  kTimesAsWritten,            // Events, changes and slots keep their lengths.
  kRoutesToDownEndpoints,     // A packet for one is lost at its link.
  kStatedOutages,             // The resolved scenario says where a trace has switched them off.
  kChangesWait,               // For the packets that were queued before they are known.
  kOutagesOfHandovers,        // That wait counts outages only for events that may hand a terminal over.
  kGroupsTimedAgain,          // A change to a group or a region does not wait for long queues.
  kLongWaitsKeepRoom,         // A terminal's packet that is not to be sent in time stays queued until then.
  kBegunIsSent,               // The limit on a wait ends with a packet's turn, unless an outage holds it.
  kLossTakesTerminalsQueues,  // In a rerun, what a synthetic terminal had queued for a lost satellite is cut.
  kLikelyPairs,               // A sample that lists no pairs runs flows whole for those that may talk.
};

struct Waivers {
  std::set<Flaw> flaws;  // They only get a warning.
  // Each has a warning for where it would have made a difference, in which {} stands for the particulars.
  std::map<Rule, std::string> rules;
  std::set<std::string_view> headings;  // They name no column.

  bool follows(Rule rule) const { return !rules.contains(rule); }
  std::string warning(Rule waived, std::string_view particulars = {}) const;
};

}  // namespace skein
