// A plot. All those over run time share their cursor and zoom.
import {choose, zoom} from 'choices';
import {figure, html} from 'dom';
import {figures, scaled} from 'format';
import {guides, keyOf, plotSvg} from 'plot_svg';

const HEIGHT = 190;

/** @type {Plot[]} */
const overTime = [];

/** @param {string} range Empty for the whole. */
export function zoomAll(range) {
  choose({zoom: range});
  for (const plot of overTime) plot.update(plot.spec);
}

/** @type {(colour: string) => (chart: any, series: number) => string} */
const unlessEmpty = (colour) => (chart, series) => chart.data[series].some(Boolean) ? colour : 'transparent';

/**
 * The series from back to front, each stacked one raised by those before it.
 * @param {Series[]} series
 */
function stack(series) {
  /** @type {Values} */
  let below = [];
  const raised = series.map((each) => {
    if (!each.stacked) return each;
    below = each.values.map((value, index) => value === null ? null : value + (below[index] ?? 0));
    return {...each, values: below};
  });
  return raised.reverse();
}

/** @param {number} value */
const tickText = (value) => value >= 10000 ? scaled(value) : String(Number(value.toPrecision(6)));

export class Plot {
  /** @param {PlotSpec} spec Later ones must have the same series. */
  constructor(spec) {
    this.spec = spec;
    /** @type {[number, string][][]} */
    this.ticks = [[], []];
    const holder = html('div', {class: 'plot'});
    this.key = html('div', {class: 'key'});
    this.element = figure(
        spec.title, html('div', {}, holder, this.key), () => this.svg(), () => this.spec.subject ?? '');
    this.chart = new uPlot(this.options(), [[], ...spec.series.map(() => [])], holder);
    this.update(spec);
    if (!spec.across) {
      overTime.push(this);
      this.chart.over.ondblclick = () => zoomAll('');
    }
    new ResizeObserver(() => this.chart.setSize({width: holder.clientWidth, height: HEIGHT})).observe(holder);
  }

  /** @param {PlotSpec} spec */
  update(spec) {
    this.spec = spec;
    const [first, last] = [spec.times[0] ?? 0, spec.times[spec.times.length - 1] ?? 1];
    const chosen = spec.across ? undefined : zoom();
    // The live view forgets what is a minute old.
    const [min, max] = chosen && chosen[1] > first && chosen[0] < last ? chosen : [first, last];
    this.chart.batch(() => {
      this.chart.setData([spec.times, ...stack(spec.series).map((series) => series.values)], false);
      this.chart.setScale('x', {min, max});
    });
    this.showKey(null);
  }

  /** The plot as it is zoomed now. */
  svg() { return plotSvg(this.spec, stack(this.spec.series), this.layout(), this.ticks); }

  /** @returns {Layout} */
  layout() {
    const [left, top, width, height] =
        ['left', 'top', 'width', 'height'].map((side) => this.chart.bbox[side] / uPlot.pxRatio);
    const x = (/** @type {number} */ time) => left + this.chart.valToPos(time, 'x');
    const y = (/** @type {number} */ value) => top + this.chart.valToPos(value, 'y');
    return {left, top, width, height, x, y};
  }

  /** @param {number|null} index Under the cursor. */
  showKey(index) {
    const {times, unit, across} = this.spec;
    const {series, marks} = keyOf(this.spec);
    /** @type {(colour: string, text: string, kind: string) => HTMLElement} */
    const item = (colour, text, kind) =>
        html('span', {}, html('i', {class: kind, style: `color:${colour}`}), text);
    const reading = (/** @type {Values} */ values) => {
      const value = index === null ? null : values[index] ?? null;
      return value === null ? '' : ` ${figures(value)} ${unit}`;
    };
    this.key.replaceChildren(
        ...series.map(
            (each) => item(each.colour, each.label + reading(each.values), each.stacked ? 'area' : 'line')),
        ...marks.map(
            (each) => item(each.colour, each.label, `mark ${each.style ?? 'dashed'} ${each.half ?? ''}`)),
        index === null || index >= times.length ? '' :
                                                  `at ${times[index].toFixed(2)} ${across?.unit ?? 's'}`);
  }

  /** After a drag. */
  zoomToSelection() {
    const {left, width} = this.chart.select;
    if (width < 2) return;
    this.chart.setSelect({width: 0, height: 0}, false);
    zoomAll([left, left + width].map((x) => this.chart.posToVal(x, 'x').toFixed(4)).join('_'));
  }

  drawGuides() {
    const context = this.chart.ctx;
    context.save();
    context.scale(uPlot.pxRatio, uPlot.pxRatio);
    context.lineWidth = 1;
    for (const {colour, dash, path} of guides(this.spec, this.layout())) {
      context.strokeStyle = colour;
      context.setLineDash(dash);
      context.stroke(new Path2D(path));
    }
    context.restore();
  }

  /**
   * @param {number} number
   * @param {(value: number) => string} text
   */
  axis(number, text) {
    const line = {stroke: '#e6e8eb', width: 1};
    /** @type {(chart: any, splits: number[]) => string[]} */
    const values = (_chart, splits) => {
      this.ticks[number] = splits.map((value) => [value, text(value)]);
      return splits.map(text);
    };
    return {values, stroke: '#57606a', grid: line, ticks: {...line, size: 4}};
  }

  options() {
    const {across} = this.spec;
    const isNotDrag = (/** @type {string} */ event) => event === 'mousemove';
    /** @type {(chart: any, least: number, most: number|null) => number[]} */
    const upward = (_chart, _least, most) => [0, Math.max((most ?? 0) * 1.08, this.spec.least ?? 0) || 1];
    return {
      width: 600,
      height: HEIGHT,
      padding: [10, 28, 0, 0],
      legend: {show: false},
      cursor: {
        y: false,
        points: {show: false},
        ...(across ? {} : {drag: {setScale: false}, sync: {key: 'run time', filters: {pub: isNotDrag}}})
      },
      scales: {x: {time: false}, y: {range: upward}},
      axes: [
        {...this.axis(0, (time) => `${Number(time.toFixed(3))} ${across?.unit ?? 's'}`), size: 26},
        {
          ...this.axis(1, tickText),
          size: 52,
          label: this.spec.unit,
          labelSize: 16,
          labelFont: '12px sans-serif'
        },
      ],
      series: [
        {},
        ...stack(this.spec.series).map(({colour, stacked}) => ({
                                         stroke: stacked ? unlessEmpty(colour) : colour,
                                         fill: stacked ? colour : undefined,
                                         width: stacked ? 1 : 1.25,  // An area may be under a pixel wide.
                                         points: {show: false},
                                       })),
      ],
      hooks: {
        draw: [() => this.drawGuides()],
        setSelect: across ? [] : [() => this.zoomToSelection()],
        setCursor: [(/** @type {any} */ chart) => this.showKey(chart.cursor.idx)]
      },
    };
  }
}
