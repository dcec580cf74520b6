// Draws a plot again as vectors, for papers.
import {html, svg} from 'dom';

/**
 * @param {Layout} layout
 * @param {number[]} times
 * @param {Values} values
 * @param {boolean} closed Down to the axis.
 */
function outline(layout, times, values, closed) {
  /** @type {string[][][]} */
  const runs = [[]];
  values.forEach((value, index) => {
    if (value === null)
      runs.push([]);
    else
      runs[runs.length - 1].push([layout.x(times[index]).toFixed(1), layout.y(value).toFixed(1)]);
  });
  const base = layout.y(0).toFixed(1);
  return runs.filter((run) => run.length > 0)
      .map((run) => `M${run.join('L')}${closed ? `V${base}H${run[0][0]}Z` : ''}`)
      .join('');
}

const DASHES = {
  solid: [],
  dashed: [4, 3],
  dotted: [1, 2]
};

/**
 * What the key lists: no series without values, no optional one that is always 0, and no marks that never
 * occur.
 * @param {PlotSpec} spec
 */
export const keyOf = ({series, marks}) => ({
  series: series.filter(({values, optional}) => values.some((value) => optional ? value : value !== null)),
  marks: marks.filter(({times}) => times.length > 0)
});

/**
 * The marks and the limit, as SVG paths. Marks too dense to tell apart shrink to ticks along an edge.
 * @param {PlotSpec} spec
 * @param {Layout} layout
 */
export function guides(spec, layout) {
  const lines = spec.marks.map((marks) => {
    const shown =
        marks.times.map(layout.x).filter((x) => x >= layout.left && x <= layout.left + layout.width);
    const length = shown.length > layout.width / 12 ? 5 : layout.height / (marks.half ? 2 : 1);
    const top = marks.half === 'lower' ? layout.top + layout.height - length : layout.top;
    return {
      colour: marks.colour,
      dash: DASHES[marks.style ?? 'dashed'],
      path: shown.map((x) => `M${x},${top}v${length}`).join('')
    };
  });
  if (spec.limit !== undefined) {
    lines.push(
        {colour: '#b3261e', dash: [8, 4], path: `M${layout.left},${layout.y(spec.limit)}h${layout.width}`});
  }
  return lines;
}

/**
 * @param {Layout} layout
 * @param {[number, string][][]} ticks Of both axes.
 */
function axes(layout, [across, up]) {
  const {left, top, width, height} = layout;
  const grid = [
    ...across.map(([time]) => `M${layout.x(time)},${top}v${height}`),
    ...up.map(([value]) => `M${left},${layout.y(value)}h${width}`),
  ];
  return [
    svg('path', {d: grid.join(''), stroke: '#e6e8eb'}),
    ...across.map(
        ([time, text]) =>
            svg('text', {x: layout.x(time), y: top + height + 16, 'text-anchor': 'middle'}, text)),
    ...up.map(
        ([value, text]) => svg('text', {x: left - 6, y: layout.y(value) + 4, 'text-anchor': 'end'}, text)),
  ];
}

export const LINE_HEIGHT = 15;

/**
 * Cuts a text into lines that fit even in bold. SVG does not wrap text.
 * @type {(text: string, width: number) => string[]}
 */
export function wrapped(text, width) {
  const ruler = /** @type {CanvasRenderingContext2D} */ (html('canvas').getContext('2d'));
  ruler.font = 'bold 12px sans-serif';
  const lines = [''];
  for (const letter of text) {
    if (ruler.measureText(lines[lines.length - 1] + letter).width > width) lines.push('');
    lines[lines.length - 1] += letter;
  }
  return lines;
}

/**
 * @param {(Series|Marks)[]} entries
 * @param {Layout} layout
 */
function legend(entries, {left, top, width, height}) {
  let x = left, y = top + height + 56, lowest = y;
  const items = entries.flatMap((entry) => {
    const {label, colour} = entry;
    const needed = 30 + 7 * label.length;
    if (x > left && x + needed > left + width) [x, y] = [left, lowest + 18];
    const lines = wrapped(label, width);
    lowest = Math.max(lowest, y + (lines.length - 1) * LINE_HEIGHT);
    x += needed;
    return [
      'times' in entry ? svg('path', {
        d: `M${x - needed + 5},${y - 10}v12`,
        stroke: colour,
        'stroke-dasharray': DASHES[entry.style ?? 'dashed'].join(' ')
      }) :
                         svg('rect', {x: x - needed, y: y - 9, width: 10, height: 10, fill: colour}),
      ...lines.map((line, number) => svg('text', {x: x - needed + 14, y: y + number * LINE_HEIGHT}, line)),
    ];
  });
  return {items, bottom: lowest + 10};
}

/**
 * @param {PlotSpec} spec
 * @param {Series[]} drawn From back to front, already stacked.
 * @param {Layout} layout
 * @param {[number, string][][]} ticks
 */
export function plotSvg(spec, drawn, layout, ticks) {
  const {left, top, width, height} = layout;
  const curves = drawn.map(({colour, values, stacked = false}) => svg('path', {
                             d: outline(layout, spec.times, values, stacked),
                             ...(stacked ? {fill: colour} : {fill: 'none', stroke: colour}),
                           }));
  const lines = guides(spec, layout)
                    .map(
                        ({colour, dash, path}) =>
                            svg('path', {d: path, stroke: colour, 'stroke-dasharray': dash.join(' ')}));
  const {series, marks} = keyOf(spec);
  const {items, bottom} = legend([...series, ...marks], layout);
  const across = spec.across ?? {title: 'Run time', unit: 's'};
  const heading = wrapped([spec.title, spec.subject].filter(Boolean).join(', '), width);
  const above = 5 + heading.length * LINE_HEIGHT;
  const titles = [
    ...heading.map(
        (line, number) =>
            svg('text', {x: left, y: 16 - above + number * LINE_HEIGHT, 'font-weight': 'bold'}, line)),
    svg('text', {x: left + width / 2, y: top + height + 34, 'text-anchor': 'middle'},
        `${across.title} (${across.unit})`),
    svg('text', {transform: `translate(14,${top + height / 2}) rotate(-90)`, 'text-anchor': 'middle'},
        `${spec.quantity ?? spec.title} (${spec.unit})`),
  ];
  return svg(
      'svg', {
        viewBox: `0 ${- above} ${left + width + 28} ${bottom + above}`,
        'font-family': 'sans-serif',
        'font-size': 12
      },
      ...titles, ...axes(layout, ticks),
      svg('clipPath', {id: 'area'}, svg('rect', {x: left, y: top, width, height})),
      svg('g', {'clip-path': 'url(#area)'}, ...curves, ...lines), ...items);
}
